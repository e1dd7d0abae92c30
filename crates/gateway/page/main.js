// Signing in, and the loop that asks the peer for news.

import { $ } from "./dom.js";
import { showChanges } from "./changes.js";
import { readFabric, showFabric, showTables } from "./fabric.js";
import { showLatency } from "./latency.js";

const POLL_MS = 1000;
const PATIENCE_MS = 5000;

class Unauthorized extends Error {}

let fabric;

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

function showHealth(className, textContent) {
  Object.assign($("#health"), { className, textContent });
}

async function refresh() {
  const status = await (await get("v1/status")).json();
  $("#viewpoint").textContent = `as seen by ${status.id} at ${status.site}`;
  if (!status.majority) showHealth("down", "No majority in reach, so this may be out of date");
  else if (status.view_waits_for.length) {
    showHealth("unsettled", `The next view waits for ${status.view_waits_for.slice(0, 5).join(", ")}`);
  } else showHealth(status.ready ? "up" : "unsettled", status.ready ? "Ready" : "Catching up");

  if (status.view !== fabric?.view) {
    const before = fabric;
    fabric = readFabric(await (await get("v1/overview")).json());
    showFabric(fabric);
    if (before) showChanges(before, fabric);
  }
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
      showHealth("down", `No news from this peer (${error.message}). Trying again.`);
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
