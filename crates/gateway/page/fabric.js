// One view of the fabric: its figures, the map of its sites, and the tables.

import { $, counted, element, fillTable, number } from "./dom.js";

const MOST_ROWS = 100;
const MOST_LARGE_CELLS = 300;

const naturally = new Intl.Collator("en", { numeric: true }).compare;

/** Joins the answer of /v1/overview into peers and roles that point at each other. */
export function readFabric(overview) {
  const peers = overview.peers.map((peer) => ({ ...peer, roles: 0 }));
  const roles = overview.kinds.flatMap(({ kind, owners }) =>
    owners.map((owner, index) => ({ id: `${kind}/${index}`, owner: peers[owner] })),
  );
  for (const { owner } of roles) if (owner) owner.roles += 1;
  const sites = [...Map.groupBy(peers, (peer) => peer.site)].sort(([a], [b]) => naturally(a, b));
  const declared = overview.kinds.reduce((sum, { count }) => sum + count, 0);
  return { ...overview, peers, roles, sites, declared };
}

/** A name that filters the tables when it is clicked. */
export const link = (subject) => element("button", { className: "link", subject }, subject);

function condition(peer) {
  if (!peer.up) return peer.out ? "out" : "down";
  return peer.notes.length ? "unsettled" : "up";
}

const countUp = (peers) => peers.filter((peer) => peer.up).length;

function figure(name, value, className = "") {
  return element("div", {}, element("dt", {}, name), element("dd", { className }, value));
}

function share(name, part, whole) {
  return figure(name, `${number(part)} of ${number(whole)}`, part < whole ? "down" : "");
}

function site([name, peers]) {
  const cells = element("div", { className: "cells" });
  cells.style.setProperty("--columns", 13 * Math.ceil(peers.length / 100));
  for (const peer of peers) {
    const title = [peer.id, peer.state, ...peer.notes].join("\n");
    cells.append(element("i", { className: condition(peer), title, subject: peer.id }));
  }
  const up = countUp(peers);
  const tally = element("span", { className: up < peers.length ? "down" : "muted" }, `${up}/${peers.length}`);
  return element("div", { className: "site" }, element("div", {}, link(name), tally), cells);
}

export function showFabric(fabric) {
  const { peers, roles, sites } = fabric;
  $("#figures").replaceChildren(
    figure("View", number(fabric.view)),
    share("Sites up", sites.filter(([, members]) => countUp(members)).length, sites.length),
    share("Peers up", countUp(peers), peers.length),
    share("Roles with an owner", roles.filter((role) => role.owner).length, roles.length),
    figure("Slots in flux", number(fabric.slots_in_flux), fabric.slots_in_flux ? "unsettled" : ""),
  );
  $("#sites").classList.toggle("many", peers.length > MOST_LARGE_CELLS);
  $("#sites").replaceChildren(...sites.map(site));
  showTables(fabric);
}

function caption(found, noun) {
  return `${found.length > MOST_ROWS ? `The first ${MOST_ROWS} of ` : ""}${counted(found.length, noun)}`;
}

export function showTables({ peers, roles, declared }) {
  const wanted = $("#search").value.trim();
  // A whole name means that one thing, so that site-1 does not bring site-10 with it.
  const isWhole = peers.some(({ id, site }) => id === wanted || site === wanted) || roles.some(({ id }) => id === wanted);
  const fits = (name) => (isWhole ? name === wanted : name.includes(wanted));
  const fitsPeer = (peer) => peer && (fits(peer.id) || fits(peer.site));

  // Whatever needs attention comes first.
  const foundRoles = roles.filter((role) => fits(role.id) || fitsPeer(role.owner));
  foundRoles.sort((a, b) => !b.owner - !a.owner);
  const owners = new Set(foundRoles.map((role) => role.owner));
  const foundPeers = peers.filter((peer) => fitsPeer(peer) || owners.has(peer));
  foundPeers.sort((a, b) => a.up - b.up || b.notes.length - a.notes.length);

  const peerRows = foundPeers.slice(0, MOST_ROWS).map((peer) => [
    link(peer.id),
    link(peer.site),
    element("span", { className: condition(peer) }, peer.state),
    number(peer.since_view),
    number(peer.roles),
    number(peer.slots),
    peer.notes.join("; "),
  ]);
  const header = ["Peer", "Site", "State", "Since view", "Roles", "Slots", "Notes"];
  fillTable($("#peers"), header, peerRows, caption(foundPeers, "peer"));

  const nobody = () => [element("span", { className: "down" }, "none"), ""];
  const roleRows = foundRoles
    .slice(0, MOST_ROWS)
    .map(({ id, owner }) => [link(id), ...(owner ? [link(owner.id), link(owner.site)] : nobody())]);
  const unfollowed = declared > roles.length ? `. This page follows ${number(roles.length)} of ${number(declared)}.` : "";
  fillTable($("#roles"), ["Role", "Owner", "Site"], roleRows, caption(foundRoles, "declared role") + unfollowed);
}
