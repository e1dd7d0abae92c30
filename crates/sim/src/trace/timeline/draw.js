// Draws the run. Strings only ever become text nodes, so names can't turn into markup.

const MOST_PEER_LANES = 40;
const MOST_ROLE_LANES = 24;
const MOST_EVENTS = 300;
const LEFT = 130;
const LANE = 18;
const LETTER = 6.5;
const FAULT_KEY = { dead: "down", paused: "paused", cut: "cut off", impaired: "impaired", instant: "joined, or disk damaged" };

const $ = (selector) => document.querySelector(selector);
const trace = JSON.parse($("#trace").textContent);
const run = readTrace(trace);
const chart = $("#chart");
const seconds = (at) => `${at.toFixed(3)} s`;
const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
const clipped = (text, room) => (text.length * LETTER > room ? `${text.slice(0, room / LETTER - 1)}…` : text);

let [from, to] = [0, run.end];
let [width, y] = [0, 0];
const x = (at) => LEFT + (width - LEFT) * Math.min(1, Math.max(0, (at - from) / (to - from)));
const isShown = (span) => span.from <= to && span.to >= from;

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

function add(tag, attributes, text, parent = chart) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  if (tag === "text" || tag === "title") node.append(text);
  else if (text) add("title", {}, text, node);
  return parent.appendChild(node);
}

function heading(text, note) {
  y += 30;
  add("text", { class: "heading", x: 0, y: y - 8 }, text);
  add("text", { x: LEFT, y: y - 8 }, note);
}

/** A labelled lane. Spans that overlap go on rows of their own, so that none hides another. */
function lane(name, spans, className = "") {
  add("title", {}, name, add("text", { class: className, x: 0, y: y + 12 }, clipped(name, LEFT - 6)));
  const rows = [];
  for (const span of spans.filter(isShown)) {
    const free = rows.findIndex((end) => end <= span.from);
    const row = free < 0 ? rows.length : free;
    rows[row] = span.to;
    const [left, top] = [x(span.from), y + row * LANE];
    const room = Math.max(3, x(span.to) - left - 1);
    const title = `${span.title ?? span.label}\n${seconds(span.from)} to ${seconds(span.to)}`;
    add("rect", { class: span.kind ?? "", x: Math.min(left, width - 3), y: top, width: room, height: LANE - 2, rx: 2 }, title);
    if (room > 36) add("text", { class: "inside", x: left + 4, y: top + 12 }, clipped(span.label, room - 6));
  }
  y += Math.max(1, rows.length) * LANE;
}

function drawViews() {
  const shown = run.views.filter(({ at }) => at >= from && at <= to);
  heading("Views", `${counted(shown.length, "view")}. The line is the number of peers up.`);
  const held = run.views.filter(({ at }, index) => at <= to && !(run.views[index + 1]?.at <= from));
  // The founding view has nobody up, and would flatten the rest of the line.
  const most = Math.max(0, ...held.map(({ roster }) => roster));
  const least = Math.min(most, ...held.map(({ up }) => up || most));
  const level = (up) => y + 6 + Math.min(42, (36 * (most - up)) / (most - least || 1));
  for (const up of new Set([least, most])) add("text", { x: LEFT - 8, y: level(up) + 4, "text-anchor": "end" }, `${up} up`);
  const steps = held.map(({ at, up }, index) => (index ? `H${x(at)}V${level(up)}` : `M${x(at)} ${level(up)}`));
  if (steps.length) add("path", { class: "up", d: `${steps.join("")}H${width}` });
  y += 50;
  add("text", { x: 0, y: y + 11 }, "version");
  shown.forEach((view, index) => {
    add("line", { class: "view", x1: x(view.at), x2: x(view.at), y1: y, y2: y + 14 }, `${view.text}\n${seconds(view.at)}`);
    const room = x(shown[index + 1]?.at ?? to) - x(view.at);
    if (room > 5 + view.version.length * LETTER) add("text", { x: x(view.at) + 3, y: y + 11 }, view.version);
  });
  y += LANE;
}

/** Joins a site's faults of one sort that overlap. */
function merged(faults) {
  const [spans, latest] = [[], new Map()];
  for (const fault of faults) {
    let span = latest.get(fault.label);
    if (!span || span.to < fault.from) {
      span = { ...fault, peers: new Set() };
      latest.set(fault.label, span);
      spans.push(span);
    }
    span.to = Math.max(span.to, fault.to);
    span.peers.add(fault.peer);
    span.label = `${counted(span.peers.size, "peer")}: ${fault.label}`;
  }
  return spans;
}

function drawKey() {
  let left = LEFT + 150;
  for (const [kind, meaning] of Object.entries(FAULT_KEY)) {
    add("rect", { class: kind, x: left, y: y - 17, width: kind === "instant" ? 3 : 10, height: 10, rx: 2 });
    add("text", { x: left + 14, y: y - 8 }, meaning);
    left += 30 + meaning.length * LETTER;
  }
}

function drawFaults() {
  const shown = run.faults.filter(isShown);
  const byPeer = Map.groupBy(shown, ({ peer }) => peer);
  const inOrder = (groups) => [...groups].sort(([a], [b]) => a - b);
  heading("Faults", `${counted(byPeer.size, "peer")} of ${trace.sites.length.toLocaleString("en")}`);
  drawKey();
  if (byPeer.size <= MOST_PEER_LANES) {
    for (const [peer, faults] of inOrder(byPeer)) lane(`peer-${peer}, site-${trace.sites[peer]}`, faults);
  } else {
    for (const [site, faults] of inOrder(Map.groupBy(shown, ({ peer }) => trace.sites[peer]))) lane(`site-${site}`, merged(faults));
  }
}

const words = (text) => text.split(/[\s,:;()]+/);
const accused = new Set(run.violations.flatMap(({ text }) => words(text)));

/** A whole name means that one thing, so that list/1 does not bring list/10 with it. */
function mentions(text, wanted) {
  const isWhole = run.roles.has(wanted) || /^peer-\d+$/.test(wanted);
  return isWhole ? text === wanted || words(text).includes(wanted) || text.includes(` ${wanted} `) : text.includes(wanted);
}

function drawGenerations(wanted) {
  const roles = [...run.roles]
    .filter(([role, generations]) => mentions(role, wanted) || generations.some(({ owner }) => owner === wanted))
    .map(([role, generations]) => ({ role, generations, count: generations.filter(isShown).length }))
    .sort((a, b) => accused.has(b.role) - accused.has(a.role) || b.count - a.count);
  const which = roles.length > MOST_ROLE_LANES ? `The ${MOST_ROLE_LANES} most changed of ` : "";
  heading("Generations", `${which}${counted(roles.length, "role")}. A gap has no owner. A dark underline is a deposed owner that has yet to find out.`);
  for (const { role, generations } of roles.slice(0, MOST_ROLE_LANES)) {
    const spans = generations.map((generation, index) => ({
      ...generation,
      to: Math.min(generation.to, generations[index + 1]?.from ?? Infinity),
      kind: index % 2 ? "odd" : "even",
      label: `${generation.owner}, ${generation.number}`,
      title: `${role} at ${generation.owner}, generation ${generation.number}${generation.cause ? `, ${generation.cause}` : ""}`,
    }));
    lane(role, spans, accused.has(role) ? "suspect" : "");
    generations.forEach(({ owner, to: until }, index) => {
      const [left, right] = [x(spans[index].to), x(until)];
      const title = `${owner} learns at ${seconds(until)} that it has been replaced`;
      if (right > left) add("rect", { class: "deposed", x: left, y: y - 5, width: right - left, height: 3 }, title);
    });
  }
}

function drawAxis() {
  const rough = ((to - from) * 90) / Math.max(90, width - LEFT);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((candidate) => candidate >= rough);
  const behind = add("g", {});
  chart.prepend(behind);
  for (let tick = Math.ceil(from / step); tick * step <= to; tick++) {
    const at = tick * step;
    add("line", { x1: x(at), x2: x(at), y1: 16, y2: y }, "", behind);
    add("text", { x: x(at) + 3, y: 26 }, `${Number(at.toFixed(6))} s`, behind);
  }
}

function drawViolations() {
  const shown = run.violations.filter(({ at }) => at >= from && at <= to);
  const place = (at) => Math.min(x(at), width - 1);
  for (const { at, text } of shown) add("line", { class: "violation", x1: place(at), x2: place(at), y1: 0, y2: y }, text);
  if (!shown.length) return;
  const left = place(shown[0].at);
  add("text", { class: "violation", x: left - 5, y: 10, "text-anchor": "end" }, "first violation found");
}

function listEvents(wanted) {
  const fits = ({ at, text, kind }) => at >= from && at <= to && (kind === "violation" || mentions(text, wanted));
  const all = run.events.filter(fits);
  // Thousands of activations would bury the faults and views that caused them.
  const chosen = all.length > MOST_EVENTS && !wanted ? all.filter(({ kind }) => kind !== "activation") : all;
  const shown = chosen.filter(({ kind }, index) => index < MOST_EVENTS || kind === "violation");
  const row = ({ at, text, kind }) => element("tr", { className: kind }, element("td", {}, seconds(at)), element("td", {}, text));
  $("tbody").replaceChildren(...shown.map(row));
  const rest = all.length - shown.length;
  $("caption").textContent = rest ? `Zoom in or filter to see ${counted(rest, "more event")}.` : "";
}

function draw() {
  const wanted = $("#search").value.trim();
  chart.replaceChildren();
  [width, y] = [chart.clientWidth, 32];
  lane("stage", run.stages);
  drawFaults();
  drawViews();
  drawGenerations(wanted);
  drawAxis();
  drawViolations();
  chart.setAttribute("height", y + 2);
  listEvents(wanted);
}

function zoom(start, stop) {
  from = Math.max(0, start);
  to = Math.max(from + 1e-4, stop);
  draw();
}

chart.onpointerdown = (down) => {
  const place = (event) => Math.min(width, Math.max(LEFT, event.clientX - chart.getBoundingClientRect().left));
  const ends = (event) => [place(down), place(event)].sort((a, b) => a - b);
  const selection = add("rect", { class: "selection", y: 0, height: y });
  chart.setPointerCapture(down.pointerId);
  chart.onpointermove = (move) => {
    const [left, right] = ends(move);
    selection.setAttribute("x", left);
    selection.setAttribute("width", right - left);
  };
  chart.onlostpointercapture = () => {
    chart.onpointermove = null;
    selection.remove();
  };
  chart.onpointerup = (up) => {
    const [left, right] = ends(up);
    const time = (pixel) => from + ((to - from) * (pixel - LEFT)) / (width - LEFT);
    if (right - left > 4) zoom(time(left), time(right));
  };
};

const load = run.stages.find(({ label }) => label === "load") ?? { from: 0, to: run.end };
$("#whole").onclick = () => zoom(0, run.end);
$("#load").onclick = () => zoom(load.from, load.to);
$("#search").oninput = window.onresize = draw;

const { build, bug, scenario } = trace.header;
document.title = $("h1").textContent = `${trace.name}, seed ${trace.seed}`;
$("pre").textContent = scenario;
$("#facts").textContent = [
  `${counted(trace.sites.length, "peer")} at ${counted(new Set(trace.sites).size, "site")}`,
  `${seconds(run.end)} simulated`,
  `build ${build}`,
  ...(bug ? [`planted bug ${bug}`] : []),
].join(" · ");
const violation = ({ at, text }) => element("button", { onclick: () => zoom(at - 5, at + 0.5) }, element("b", {}, `Found at ${seconds(at)}. `), text);
$("#verdict").append(...run.violations.map(violation));
if (!trace.isWhole) {
  const text = `This trace stops at ${seconds(run.end)} with no end line. It was cut short, or the first release wrote it, so it may lack a violation.`;
  $("#verdict").append(element("p", { className: "cut-short" }, text));
} else if (!run.violations.length) $("#verdict").append(element("p", {}, "This trace has no violation."));
zoom(0, run.end);
