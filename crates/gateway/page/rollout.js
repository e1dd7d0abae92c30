// How far the rollout of a new build has come.

import { $, counted, fillTable, update } from "./dom.js";

const MOST_SHOWN = 100;
const MOST_NAMED = 10;
const CLASSES = { halted: "down", paused: "unsettled", rolling: "unsettled", switching: "unsettled", undoing: "unsettled" };

export function showRollout({ state, text, cause, waits_for: waitsFor, hosts, peers_not_following: others }) {
  $("#rollout").className = CLASSES[state] ?? "";
  update($("#rollout"), [text, cause, waitsFor && `it waits for ${waitsFor}`].filter(Boolean).join("; "));
  // Those that need attention come first.
  const rank = (it) => ["failed", "refuses", "stuck", "away", "changing", "fetching", "waiting", "done"].indexOf(it.state);
  const shown = hosts.toSorted((a, b) => rank(a) - rank(b)).slice(0, MOST_SHOWN);
  const rows = shown.map((it) => [it.host, it.site, it.build, [it.state, it.cause].filter(Boolean).join(": ")]);
  const note = others.length ? `Not following: ${counted(others.length, "peer")}, such as ${others.slice(0, MOST_NAMED).join(", ")}.` : "";
  fillTable($("#hosts"), ["Host", "Site", "Build", "State"], rows, note);
  $("#rollout").closest("section").hidden = state === "none";
}

/** The last word may no longer be true, so it goes. */
export function showNoRollout(cause) {
  $("#rollout").className = "unsettled";
  update($("#rollout"), `No news of the rollout (${cause}).`);
  fillTable($("#hosts"), [], [], "");
}
