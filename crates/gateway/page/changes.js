// What differs between two views, as an entry in the list of changes.

import { $, counted, element, number, recall } from "./dom.js";
import { link } from "./fabric.js";

const MOST_ENTRIES = 100;
const MOST_LINES = 50;
const OPEN_UP_TO = 8;

const byId = (things) => new Map(things.map((thing) => [thing.id, thing]));

/** The newest first, as plain data, so that they outlive a reload. */
const entries = recall("changes", () => entries);

/** The last view that this tab has seen. */
const seen = recall("seen", () => seen);

function add(when, groups) {
  entries.unshift({ when: `${new Date().toLocaleTimeString()}, ${when}`, groups });
  entries.splice(MOST_ENTRIES);
  $("#changes").prepend(showEntry(entries[0]));
  $("#changes").children[MOST_ENTRIES]?.remove();
}

function group(className, title, things, describe) {
  const lines = things.slice(0, MOST_LINES).map((thing) => [thing.id, describe(thing)]);
  return { className, title, lines, count: things.length };
}

function showGroup({ className, title, lines, count }) {
  const rows = lines.map(([id, text]) => element("div", {}, link(id), ` ${text}`));
  if (count > lines.length) rows.push(element("div", {}, `and ${number(count - lines.length)} more`));
  return element("details", { open: count <= OPEN_UP_TO }, element("summary", { className }, title), ...rows);
}

const showEntry = ({ when, groups }) => element("li", {}, element("div", { className: "muted" }, when), ...groups.map(showGroup));

$("#changes").append(...entries.map(showEntry));

function peerGroup(className, what, peers) {
  const sites = new Set(peers.map((peer) => peer.site));
  const where = sites.size === 1 ? peers[0].site : counted(sites.size, "site");
  return group(className, `${counted(peers.length, "peer")} ${what} at ${where}`, peers, (peer) => peer.notes.join("; "));
}

/** Why a role has left its owner, as far as two views show. `from` and `to` are each a peer in both. */
function cause([was, from], [toWas, to], keepsSlot) {
  if (was && !from) return `${was.id} was removed`;
  if (was?.up && from.up && was.since_view !== from.since_view) return `${from.id} was briefly away`;
  if (from?.notes.length) return `${from.id}: ${from.notes[0]}`;
  if (was && !keepsSlot) return "its slot moved";
  return to && toWas?.notes.length && !to.notes.length ? `${to.id} is well again` : "";
}

/** There is no `before` after a reload. With `wasAway`, the page has had no news for a while. */
export function showChanges(before, after, wasAway) {
  const [last = after.view] = seen;
  seen[0] = after.view;
  const views = after.view === last + 1 ? `view ${after.view}` : `views ${last + 1} to ${after.view}`;
  if (after.view > last + (before ? 1 : 0) && (wasAway || !before)) {
    add(`${views} passed while this page was away, so ${before ? "some of their" : "their"} changes are not listed`, []);
  }
  if (!before) return;
  const [oldPeers, newPeers, oldRoles] = [before.peers, after.peers, before.roles].map(byId);
  const changed = after.peers.filter((peer) => peer.since_view !== oldPeers.get(peer.id)?.since_view);
  const owner = (role) => role.owner?.id ?? "nobody";
  const moved = after.roles.filter((role) => oldRoles.has(role.id) && oldRoles.get(role.id).owner?.id !== role.owner?.id);
  const inBoth = ({ owner }) => [oldPeers.get(owner?.id), newPeers.get(owner?.id)];
  const handoff = (role) => {
    const old = oldRoles.get(role.id);
    const why = cause(inBoth(old), inBoth(role), role.holders.some((place) => after.peers[place].id === old.owner?.id));
    return `${owner(old)} → ${owner(role)}${why && ` (${why})`}`;
  };
  const wasUp = (peer) => oldPeers.get(peer.id)?.up;
  const disk = (peer) => (peer.disk === "sound" && peer.stalled ? "stalled" : peer.disk);
  const disks = after.peers.filter((peer) => oldPeers.has(peer.id) && disk(peer) !== disk(oldPeers.get(peer.id)));
  const groups = [
    peerGroup("down", "down", changed.filter((peer) => !peer.up)),
    peerGroup("up", "up", changed.filter((peer) => peer.up && !wasUp(peer))),
    peerGroup("unsettled", "restarted or briefly down", changed.filter((peer) => peer.up && wasUp(peer))),
    ...[...Map.groupBy(disks, disk)].map(([state, peers]) => peerGroup(state === "sound" ? "up" : "down", `with a ${state} disk`, peers)),
    peerGroup("out", "removed", before.peers.filter((peer) => !newPeers.has(peer.id))),
    group("", counted(moved.length, "handoff"), moved, handoff),
  ].filter(({ count }) => count);
  if (groups.length) add(views, groups);
}
