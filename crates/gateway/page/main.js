// Signing in, and the loop that asks the peer for news.

import { $ } from "./dom.js";
import { showChanges } from "./changes.js";
import { addSurvey, addTroubles, readFabric, showFabric, showTables } from "./fabric.js";
import { showHeadline, showHealth } from "./health.js";
import { showLatency } from "./latency.js";
import { showSites } from "./sites.js";

const POLL_MS = 1000;
const SURVEY_MS = 5000;
const PATIENCE_MS = 5000;

class Unauthorized extends Error {}

let fabric;
let surveyAt = 0;

async function get(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    // Otherwise a wrong token would open the browser's own password dialog.
    credentials: "omit",
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (response.ok) return response;
  throw new (response.status === 401 ? Unauthorized : Error)((await response.json()).cause);
}

/** This waits for other peers, so it runs beside the loop, and a silent one holds nothing up. */
async function survey() {
  surveyAt = Infinity;
  const answer = await get("v1/sites").then((response) => response.json()).catch(() => ({ sites: {}, peers: {} }));
  surveyAt = performance.now() + SURVEY_MS;
  addSurvey(answer);
  showSites(answer, fabric.sites.map(([name]) => name));
  showTables(fabric);
}

async function refresh() {
  const [status, health] = await Promise.all(["v1/status", "v1/health"].map(async (path) => (await get(path)).json()));
  $("#viewpoint").textContent = `as seen by ${status.id} at ${status.site}`;
  showHealth(health, status);

  if (status.view !== fabric?.view) {
    const before = fabric;
    fabric = readFabric(await (await get("v1/overview")).json());
    if (before) showChanges(before, fabric);
  }
  if (addTroubles(fabric, health.troubles, status.majority)) showFabric(fabric);
  if (performance.now() >= surveyAt) survey();
  showLatency(await (await get("metrics")).text());
}

async function watch() {
  $("#sign-in").hidden = true;
  while (sessionStorage.token) {
    try {
      await refresh();
      $("main").classList.remove("stale");
    } catch (error) {
      if (error instanceof Unauthorized) {
        $("#refusal").textContent = `Refused: ${error.message}.`;
        sessionStorage.clear();
        break;
      }
      showHeadline("down", `No news from this peer (${error.message}). Trying again.`);
      $("main").classList.add("stale");
    }
    $("main").hidden = $("#sign-out").hidden = false;
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
  $("main").hidden = $("#sign-out").hidden = true;
  $("#sign-in").hidden = false;
  $("#token").focus();
}

$("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = $("#token").value.trim();
  event.target.reset();
  watch();
};

$("#sign-out").onclick = () => {
  sessionStorage.clear();
  location.reload();
};

$("#search").oninput = () => fabric && showTables(fabric);

$("main").onclick = ({ target }) => {
  if (!target.subject) return;
  $("#search").value = target.subject;
  showTables(fabric);
  $("#roles").parentElement.scrollIntoView({ block: "nearest" });
};

watch();
