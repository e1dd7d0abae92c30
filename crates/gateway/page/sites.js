// Each site's line, cache and builds, from a sample of the peers.

import { $, element, fillTable, naturally, number, size, update } from "./dom.js";
import { link } from "./fabric.js";

/** The last survey's sites, and when it came. */
let last;

/** Rates need two surveys of the same processes. */
function rate(name, site, field, at) {
  const before = last?.sites[name];
  const gain = before?.peers_counted === site.peers_counted ? site[field] - before[field] : -1;
  return gain >= 0 ? `${size(Math.round((1000 * gain) / (at - last.at)))}/s` : "–";
}

function builds(sites) {
  const groups = Map.groupBy(sites.flatMap((site) => Object.entries(site.builds)), ([build]) => build);
  return [...groups].map(([build, counts]) => `${build} on ${number(counts.reduce((sum, [, peers]) => sum + peers, 0))}`);
}

export function showSites({ sites }, names) {
  const at = performance.now();
  const rows = names.toSorted(naturally).map((name) => {
    if (!Object.hasOwn(sites, name)) return [link(name), element("span", { className: "unsettled" }, "none"), "", "", "", "", ""];
    const site = sites[name];
    const reads = site.cache_hits + site.cache_misses;
    return [
      link(name),
      `${number(site.peers_counted)} of ${number(site.peers)}`,
      `${rate(name, site, "sent_bytes", at)}, ${size(site.sent_bytes)}`,
      `${rate(name, site, "received_bytes", at)}, ${size(site.received_bytes)}`,
      size(site.cache_bytes),
      reads ? `${Math.round((100 * site.cache_hits) / reads)}% of ${number(reads)}` : "–",
      Object.keys(site.builds).join(", "),
    ];
  });
  last = { at, sites };
  const note = "Sums over the peers that answered, of up to 64 asked. Totals run from each peer's start.";
  fillTable($("#lines"), ["Site", "Peers counted", "Sent", "Received", "Cache", "Hits", "Builds"], rows, note);
  const running = builds(Object.values(sites));
  $("#builds").className = running.length > 1 ? "unsettled" : "muted";
  update($("#builds"), `Builds: ${running.join(", ") || "unknown"}`);
}
