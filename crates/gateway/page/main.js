// Signing in, and the loop that asks the peer for news.

import { $, update } from "./dom.js";
import { showChanges } from "./changes.js";
import { showDatasets, showNoDatasets } from "./datasets.js";
import { addPlacement, addStoredRoles, addSurvey, addTroubles, readFabric, showFabric, showTables } from "./fabric.js";
import { showHealth, showNoHealth } from "./health.js";
import { showLatency } from "./latency.js";
import { showNoRollout, showRollout } from "./rollout.js";
import { showSites } from "./sites.js";

const POLL_MS = 1000;
const SURVEY_MS = 5000;
const PATIENCE_MS = 5000;
/** The gateway lists the datasets that it can only once it has given up on the other catalogs. */
const LISTING_MS = 30000;
/** A list of the stored roles asks every peer, and has at most this many. */
const MOST_PEERS_ASKED = 64;
const MOST_STORED_ROLES = 1000;

class Unauthorized extends Error {}

let fabric;
let surveyAt = 0;
let datasetsAt = 0;
let rolloutAt = 0;
let refreshedAt = Date.now();

async function get(path, patience = PATIENCE_MS) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.token}`, Accept: "application/json, */*" },
    // Otherwise a wrong token would open the browser's own password dialog.
    credentials: "omit",
    signal: AbortSignal.timeout(patience),
  });
  if (response.ok) return response;
  throw new ([401, 403].includes(response.status) ? Unauthorized : Error)((await response.json()).cause);
}

const ask = (path, patience) => get(path, patience).then((response) => response.json());

/** This waits for other peers, so it runs beside the loop, and a silent one holds nothing up. */
async function survey() {
  surveyAt = Infinity;
  const listing = fabric.peers.length <= MOST_PEERS_ASKED ? ask("v1/stored-roles").catch(() => ({})) : {};
  const answer = await ask("v1/sites").catch(() => ({ sites: {}, peers: {} }));
  addSurvey(answer);
  showSites(answer, fabric.sites.map(([name]) => name));
  const { roles } = await listing;
  addStoredRoles(roles ?? [], roles?.length < MOST_STORED_ROLES);
  surveyAt = performance.now() + SURVEY_MS;
  showTables(fabric);
}

/** A longer list is asked for less often. */
async function listDatasets() {
  datasetsAt = Infinity;
  const { datasets, next, error } = await ask("d/", LISTING_MS).catch((error) => ({ error }));
  datasetsAt = performance.now() + SURVEY_MS + 10 * (datasets?.length ?? 0);
  if (datasets) showDatasets(datasets, !next);
  else showNoDatasets(error.message);
}

async function followRollout() {
  rolloutAt = Infinity;
  await ask("v1/rollout").then(showRollout, (error) => showNoRollout(error.message));
  rolloutAt = performance.now() + SURVEY_MS;
}

/** Any role has a place, whether or not it is declared. */
async function search() {
  showTables(fabric);
  const wanted = $("#search").value.trim();
  const [, kind, name] = wanted.match(/^([^/]+)\/(.+)$/s) ?? [];
  // A role that this page can't spell in a path is not asked for.
  const isAsked = kind && wanted.isWellFormed() && ![kind, name].some((part) => /^\.\.?$/.test(part));
  const path = isAsked && `v1/placement/roles/${encodeURIComponent(kind)}/${encodeURIComponent(name)}`;
  const placement = path ? await ask(path).catch(() => undefined) : undefined;
  if (wanted !== $("#search").value.trim()) return;
  addPlacement(placement);
  showTables(fabric);
}

async function refresh() {
  const [status, health] = await Promise.all(["v1/status", "v1/health"].map(async (path) => (await get(path)).json()));
  update($("#viewpoint"), `as seen by ${status.id} at ${status.site}`);

  if (status.view !== fabric?.view) {
    const before = fabric;
    fabric = readFabric(await (await get("v1/overview")).json());
    showChanges(before, fabric, Date.now() - refreshedAt > PATIENCE_MS);
    search();
  }
  refreshedAt = Date.now();
  // The survey finds out who is missing.
  if (fabric.hasMajority && !status.majority && surveyAt < Infinity) surveyAt = 0;
  showHealth(health, status, fabric);
  if (addTroubles(fabric, health.troubles, status.majority)) showFabric(fabric);
  if (performance.now() >= surveyAt) survey();
  if (performance.now() >= datasetsAt) listDatasets();
  if (performance.now() >= rolloutAt) followRollout();
  showLatency(await (await get("metrics")).text());
}

/** The next token may be another fabric's, so the page starts afresh. */
function signOut(refusal) {
  sessionStorage.clear();
  sessionStorage.refusal = refusal;
  location.reload();
}

async function watch() {
  $("#sign-in").hidden = true;
  while (sessionStorage.token) {
    try {
      await refresh();
      $("main").classList.remove("stale");
    } catch (error) {
      if (error instanceof Unauthorized) return signOut(`Refused: ${error.message}.`);
      showNoHealth(`No news from this peer (${error.message}). Trying again.`);
      if (fabric && addTroubles(fabric, [], false)) showFabric(fabric);
      $("main").classList.add("stale");
    }
    $("main").hidden = $("#sign-out").hidden = false;
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
  $("main").hidden = $("#sign-out").hidden = true;
  $("#refusal").textContent = sessionStorage.refusal ?? "";
  delete sessionStorage.refusal;
  $("#sign-in").hidden = false;
  $("#token").focus();
}

$("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = $("#token").value.trim();
  event.target.reset();
  watch();
};

$("#sign-out").onclick = () => signOut("");

$("#search").oninput = () => fabric && search();

$("main").onclick = ({ target }) => {
  if (!target.subject) return;
  $("#search").value = target.subject;
  search();
  $("#roles").parentElement.scrollIntoView({ block: "nearest" });
};

watch();
