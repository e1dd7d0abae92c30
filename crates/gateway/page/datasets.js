// The datasets that were published last.

import { $, fillTable, number, size } from "./dom.js";

const MOST_SHOWN = 100;

export function showDatasets(datasets, isWhole) {
  const newest = datasets.toSorted((a, b) => b.published_ms - a.published_ms).slice(0, MOST_SHOWN);
  const rows = newest.map((it) => [
    `${it.name}@${it.version}`,
    number(it.files),
    size(it.bytes),
    number(it.kept_versions),
    size(it.used_bytes),
    it.public ? "public" : "private",
  ]);
  const note = `The newest ${number(rows.length)} of ${number(datasets.length)}.${isWhole ? "" : " Others can't be listed now."}`;
  fillTable($("#datasets"), ["Latest", "Files", "Size", "Versions", "Used", "Access"], rows, note);
  $("#datasets").closest("section").hidden = !rows.length;
}

/** The last list may no longer be true, so it goes. */
export function showNoDatasets(cause) {
  fillTable($("#datasets"), [], [], `The datasets can't be listed now (${cause}).`);
  $("#datasets").closest("section").hidden = false;
}
