// Latency, from the differences between scrapes of the gateway's histograms.

import { $, fillTable, number, recall, shape } from "./dom.js";

const ROUTES = {
  chunk_get: "Chunk reads",
  chunk_put: "Chunk writes",
  file_get: "File reads",
  file_put: "File writes",
  dataset_get: "Dataset reads",
  s3: "S3 reads",
  dataset_publish: "Publications",
  role_call: "Role calls",
};
const BUCKET = /^selvedge_http_exchange_seconds_bucket\{le="([^"]+)",route="(\w+)",outcome="(\w+)"\} (\d+)/gm;
const CHART_MS = 120_000;
const TABLE_MS = 10_000;
/** Stands for the last bucket's bound, since JSON has no infinity. */
const UNBOUNDED = Number.MAX_VALUE;
/** Of a request that takes longer, only that much is known. */
const LAST_BOUND = 16.384;
const LINES = [["0.1 ms", 1e-4], ["1 ms", 1e-3], ["10 ms", 1e-2], ["100 ms", 0.1], ["1 s", 1], ["10 s", 10]];

/** The counts of the last scrape, by series. */
let totals;
/** For each recent scrape, what each bucket gained since the one before. */
let samples = recall("latency", () => samples);

function record(text, at) {
  const [counts, gains] = [new Map(), []];
  for (const [, le, route, outcome, count] of text.matchAll(BUCKET)) {
    if (!(route in ROUTES)) continue;
    const series = `${route} ${outcome} ${le}`;
    counts.set(series, Number(count));
    const gain = count - (totals?.counts.get(series) ?? 0);
    gains.push({ route, failed: outcome !== "answered", bound: le === "+Inf" ? UNBOUNDED : Number(le), gain });
  }
  // Counts fall when the peer has restarted.
  if (totals && gains.every(({ gain }) => gain >= 0)) samples.push({ at, span: at - totals.at, gains });
  samples = samples.filter((sample) => sample.at > at - CHART_MS);
  totals = { at, counts };
}

const sum = (gains) => gains.reduce((total, { gain }) => total + gain, 0);

/** Interpolates within a bucket, as Prometheus does. It is undefined if there was no request. */
function quantile(gains, fraction) {
  const buckets = [...Map.groupBy(gains, ({ bound }) => bound)].map(([bound, same]) => [bound, sum(same)]);
  buckets.sort(([a], [b]) => a - b);
  const rank = fraction * buckets.at(-1)?.[1];
  if (!rank) return undefined;
  const index = buckets.findIndex(([, count]) => count >= rank);
  const [[low, below], [high, upTo]] = [buckets[index - 1] ?? [0, 0], buckets[index]];
  return high === UNBOUNDED ? low : low + ((high - low) * (rank - below)) / (upTo - below);
}

function showChart(now) {
  const x = (at) => 476 - (430 * (now - at)) / CHART_MS;
  const y = (seconds) => 132 - 24 * Math.max(0, Math.log10(seconds / LINES[0][1]));
  const curve = (name, fraction) => {
    const points = samples.map(({ at, gains }) => [at, quantile(gains, fraction)]);
    const step = ([at, value], index) => (value ? `${points[index - 1]?.[1] ? "L" : "M"}${x(at)} ${y(value)}h0` : "");
    return shape("path", { class: name, d: points.map(step).join("") });
  };
  $("#chart").replaceChildren(
    ...LINES.flatMap(([label, seconds]) => [
      shape("line", { x1: 46, x2: 476, y1: y(seconds), y2: y(seconds) }),
      shape("text", { x: 42, y: y(seconds) + 3, "text-anchor": "end" }, label),
    ]),
    shape("text", { x: 46, y: 146 }, "2 minutes ago"),
    shape("text", { x: 476, y: 146, "text-anchor": "end" }, "now"),
    curve("p99", 0.99),
    curve("p50", 0.5),
  );
}

export function showLatency(metrics) {
  const now = Date.now();
  record(metrics, now);
  showChart(now);
  const recent = samples.filter(({ at }) => at > now - TABLE_MS);
  const seconds = recent.reduce((total, { span }) => total + span / 1000, 0) || 1;
  const ms = (value) => (value ? `${value >= LAST_BOUND ? "over " : ""}${number(Number((value * 1000).toPrecision(2)))} ms` : "–");
  const rows = Object.entries(ROUTES).map(([wanted, name]) => {
    const gains = recent.flatMap((sample) => sample.gains).filter(({ route }) => route === wanted);
    const all = gains.filter(({ bound }) => bound === UNBOUNDED);
    const [rate, failures] = [sum(all) / seconds, sum(all.filter(({ failed }) => failed))];
    return [name, number(Number(rate.toFixed(1))), ms(quantile(gains, 0.5)), ms(quantile(gains, 0.99)), number(failures)];
  });
  const note = "HTTP requests to this peer, timed to their last byte. One that is cut short or given up has failed. Native clients go straight to holders, and are not counted.";
  fillTable($("#latency"), ["Last 10 s", "Per second", "p50", "p99", "Failed"], rows, note);
}
