// One view of the fabric: its figures, the map of its sites, and the tables.

import { $, counted, element, figure, fillTable, naturally, number, size, update } from "./dom.js";

const MOST_ROWS = 100;
const MOST_LARGE_CELLS = 300;

/** What the peers of the last survey said of themselves, by name. */
let surveyed = new Map();

/** Those that it asked in vain. */
let unheard = new Set();

export function addSurvey({ peers, silent }) {
  [surveyed, unheard] = [new Map(Object.entries(peers)), new Set(silent)];
}

/** The names of the peers that did not answer, or are down and were not heard. */
export const missing = ({ peers }) => peers.filter(({ id, up }) => unheard.has(id) || (!up && !surveyed.has(id))).map(({ id }) => id);

/** The stored roles of the last survey by name, and whether those are all. */
let stored = { roles: new Map(), isWhole: false };

export function addStoredRoles(roles, isWhole) {
  stored = { roles: new Map(roles.map((role) => [role.role, role])), isWhole };
}

/** The peer's word on the role that was last searched for by its whole name. */
let found;

export function addPlacement(placement) {
  found = placement;
}

/** The roles that the overview leaves out, as far as they are known. Only the one that was found has holders. */
function otherRoles({ peers, roles }) {
  const followed = new Set(roles.map(({ id }) => id));
  const others = new Map([...stored.roles.keys()].map((id) => [id, { id, holders: [], isUnplaced: true }]));
  if (found) {
    const place = (name) => peers.findIndex(({ id }) => id === name);
    const holders = found.holders.map(place).filter((at) => at >= 0);
    others.set(found.role, { id: found.role, owner: peers[place(found.owner)], holders });
  }
  return [...others.values()].filter(({ id }) => !followed.has(id)).map((role) => ({ ...role, isOther: true }));
}

/** What keeps a role from serving although it has an owner, or "" if nothing does. */
function restraint({ id }) {
  const { suspended, set_aside: setAside = {} } = stored.roles.get(id) ?? {};
  const methods = Object.keys(setAside).join(", ");
  return suspended ? "suspended" : methods && `set aside: ${methods}`;
}

function roleState(role) {
  if (restraint(role)) return element("span", { className: "down" }, restraint(role));
  if (role.isOther && stored.isWhole && !stored.roles.has(role.id)) return element("span", { className: "muted" }, "nothing stored");
  return stored.isWhole || stored.roles.has(role.id) ? "" : element("span", { className: "muted" }, "unknown");
}

function ownReport({ id }) {
  if (!surveyed.has(id)) return ["–", "–"];
  const { disk, build } = surveyed.get(id);
  const className = disk.full || disk.failing ? "down" : "";
  return [element("span", { className }, `${size(disk.free_bytes)} of ${size(disk.total_bytes)}`), build];
}

/** Joins the answer of /v1/overview into peers and roles that point at each other. */
export function readFabric(overview) {
  const peers = overview.peers.map((peer) => ({ ...peer, roles: 0 }));
  const roles = overview.kinds.flatMap(({ kind, owners, holders }) =>
    owners.map((owner, index) => ({ id: `${kind}/${index}`, owner: peers[owner], holders: holders[index] })),
  );
  for (const { owner } of roles) if (owner) owner.roles += 1;
  const sites = [...Map.groupBy(peers, (peer) => peer.site)].sort(([a], [b]) => naturally(a, b));
  const declared = overview.kinds.reduce((sum, { count }) => sum + count, 0);
  return { ...overview, peers, roles, sites, declared };
}

/** A name that filters the tables when it is clicked. */
export const link = (subject) => element("button", { className: "link", subject }, subject);

/** Adds what peers report of each other to what the view says. Returns whether that changed anything. */
export function addTroubles(fabric, troubles, hasMajority) {
  const reported = troubles.filter(({ cause }) => !["down", "disk_stalled"].includes(cause));
  const news = JSON.stringify([reported, hasMajority]);
  if (news === fabric.news) return false;
  Object.assign(fabric, { news, hasMajority });
  const byPeer = Map.groupBy(reported, (trouble) => trouble.peer);
  for (const peer of fabric.peers) {
    peer.viewNotes ??= peer.notes;
    // The view's own notes already say what it knows of a disk.
    const own = (byPeer.get(peer.id) ?? []).filter(({ cause }) => cause !== `disk_${peer.disk}`);
    peer.notes = [...peer.viewNotes, ...own.map(({ text }) => text.slice(peer.id.length + 1))];
    peer.isUnknown = peer.up && !hasMajority;
  }
  return true;
}

function condition(peer) {
  if (peer.isUnknown) return "out";
  if (!peer.up) return peer.out ? "out" : "down";
  return peer.notes.length ? "unsettled" : "up";
}

const countUp = (peers) => peers.filter((peer) => peer.up).length;

const state = (peer) => (peer.isUnknown ? "unknown" : peer.state);

function share(name, part, whole, isKnown) {
  if (!isKnown) return figure(name, "unknown", "unsettled");
  return figure(name, `${number(part)} of ${number(whole)}`, part < whole ? "down" : "");
}

function site([name, peers]) {
  const cells = element("div", { className: "cells" });
  cells.style.setProperty("--columns", 13 * Math.ceil(peers.length / 100));
  for (const peer of peers) {
    const title = [peer.id, state(peer), ...peer.notes].join("\n");
    cells.append(element("i", { className: condition(peer), title, subject: peer.id }));
  }
  const up = countUp(peers);
  const known = peers.some((peer) => peer.isUnknown) ? "?" : up;
  const tally = element("span", { className: up < peers.length ? "down" : "muted" }, `${known}/${peers.length}`);
  return element("div", { className: "site" }, element("div", {}, link(name), tally), cells);
}

export function showFabric(fabric) {
  const { peers, roles, sites, hasMajority } = fabric;
  update(
    $("#figures"),
    figure("View", number(fabric.view)),
    share("Sites up", sites.filter(([, members]) => countUp(members)).length, sites.length, hasMajority),
    share("Peers up", countUp(peers), peers.length, hasMajority),
    share("Roles with an owner", roles.filter((role) => role.owner).length, roles.length, hasMajority),
    figure("Slots in flux", number(fabric.slots_in_flux), fabric.slots_in_flux ? "unsettled" : ""),
  );
  $("#sites").classList.toggle("many", peers.length > MOST_LARGE_CELLS);
  update($("#sites"), ...sites.map(site));
  showTables(fabric);
}

function caption(found, noun) {
  return `${found.length > MOST_ROWS ? `The first ${MOST_ROWS} of ` : ""}${counted(found.length, noun)}`;
}

export function showTables(fabric) {
  const { peers, declared } = fabric;
  const wanted = $("#search").value.trim();
  // The others are listed only when they are searched for or need attention.
  const roles = [...fabric.roles, ...otherRoles(fabric).filter((role) => wanted || restraint(role))];
  // A whole name means that one thing, so that site-1 does not bring site-10 with it.
  const isWhole = peers.some(({ id, site }) => id === wanted || site === wanted) || roles.some(({ id, isOther }) => id === wanted && (!isOther || stored.roles.has(id)));
  const fits = (name) => (isWhole ? name === wanted : name.includes(wanted));
  const fitsPeer = (peer) => peer && (fits(peer.id) || fits(peer.site));

  // Whatever needs attention comes first.
  const foundRoles = roles.filter((role) => fits(role.id) || role.holders.some((place) => fitsPeer(peers[place])));
  const need = (role) => 4 * !(role.owner || role.isUnplaced) + 2 * Boolean(restraint(role)) + Boolean(fitsPeer(role.owner));
  foundRoles.sort((a, b) => need(b) - need(a));
  const owners = new Set(foundRoles.filter((role) => fits(role.id)).map((role) => role.owner));
  const foundPeers = peers.filter((peer) => fitsPeer(peer) || owners.has(peer));
  foundPeers.sort((a, b) => a.up - b.up || b.notes.length - a.notes.length);

  const peerRows = foundPeers.slice(0, MOST_ROWS).map((peer) => [
    link(peer.id),
    link(peer.site),
    element("span", { className: condition(peer) }, state(peer)),
    number(peer.since_view),
    number(peer.roles),
    number(peer.slots),
    ...ownReport(peer),
    peer.notes.join("; "),
  ]);
  const header = ["Peer", "Site", "State", "Since view", "Roles", "Slots", "Disk free", "Build", "Notes"];
  fillTable($("#peers"), header, peerRows, caption(foundPeers, "peer"));

  const nobody = ({ isUnplaced }) => [isUnplaced ? "click the role" : element("span", { className: "down" }, "none"), ""];
  const holder = (place) => element("span", { className: condition(peers[place]) }, `${peers[place].id} `);
  const roleRows = foundRoles.slice(0, MOST_ROWS).map((role) => [
    link(role.id),
    ...(role.owner ? [link(role.owner.id), link(role.owner.site)] : nobody(role)),
    element("span", {}, ...role.holders.map(holder)),
    roleState(role),
  ]);
  const followed = fabric.roles.length;
  const unfollowed = declared > followed ? `. This page follows ${number(followed)} of ${number(declared)}.` : "";
  fillTable($("#roles"), ["Role", "Owner", "Site", "Holders", "Notes"], roleRows, caption(foundRoles, "role") + unfollowed);
}
