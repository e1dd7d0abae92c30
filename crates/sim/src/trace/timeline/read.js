// From a trace's lines to stages, faults, views and generations. Times are in seconds.

const DOWN = { Kill: "killed", PowerLoss: "power lost", Stop: "stopped", Leave: "left" };

function impairments({ loss_ppm, disk_delay, disk_full, disk_bytes, disk_dead, failing_read_ppm, failing_sync_ppm, clock_offset_ms }) {
  const delay = disk_delay.secs * 1000 + disk_delay.nanos / 1e6;
  return [
    loss_ppm && `loses ${loss_ppm / 1e4}% of packets`,
    delay && `disk slower by ${delay} ms`,
    disk_full && "disk full",
    disk_bytes && `disk of ${disk_bytes} bytes`,
    disk_dead && "disk dead",
    failing_read_ppm && `fails ${failing_read_ppm / 1e4}% of reads`,
    failing_sync_ppm && `fails ${failing_sync_ppm / 1e4}% of syncs`,
    clock_offset_ms && `clock off by ${clock_offset_ms / 1000} s`,
  ].filter(Boolean);
}

/** A view may tell of a fault this long after its end. */
const LAG = 3;

/** A loss of under 10% silences nobody. */
const SILENCING = /^(killed|power lost|stopped|left|paused|cut)|loses \d\d/;
/** Faults that silence a peer by themselves, the quickest first. A peer may live with any other for long. */
const DECISIVE = [/^(killed|power lost|stopped|left)/, /^cut \d+$/, /^paused/];
const DRAINING = /^(left|drained|removed)/;

/** For each change of a view: what it did to the peer, and the faults that lead to that. */
const CHANGES = {
  down: ["marked it down", SILENCING],
  restarted: ["admitted its new process", /^(killed|power lost|stopped)/],
  disk: ["recorded that it can't write", /disk |syncs|reads/],
  draining: ["began to drain it", DRAINING],
  yielded: ["recorded that it can't reach the other holders", SILENCING],
  resumed: ["ended its yield"],
  up: ["marked it up"],
  settled: ["gave it its roles back"],
  sound: ["recorded that it can write again"],
  undrained: ["ended its drain"],
  out: ["moved the slot, since it is out"],
  "sheds slots": ["moved the slot, since it is draining", DRAINING],
  "takes slots": ["moved the slot, since it has come to take slots"],
};

/** The change of a view that gave a role its owner, and the fault behind that if there was one, in words. */
function causeOf({ view, peer, change }, at, faults) {
  const [what, causes] = CHANGES[change] ?? [change];
  // An order stands until it is carried out.
  const fits = ({ label, from, to }) => causes?.test(label) && from <= at && (causes === DRAINING || to >= at - LAG);
  const rank = ({ label }) => [...DECISIVE, /^/].findIndex((pattern) => pattern.test(label));
  const likelier = (a, b) => Math.min(b.to, at) - Math.min(a.to, at) || rank(a) - rank(b);
  const [fault] = faults.filter(fits).sort((a, b) => (causes === DRAINING ? 0 : likelier(a, b)) || b.from - a.from);
  return `after ${peer}: ${fault ? `${fault.label} at ${fault.from.toFixed(3)} s, and ` : ""}view ${view} ${what}`;
}

function readTrace({ lines, end: endNanos }) {
  const end = endNanos / 1e9;
  const run = { end, stages: [], faults: [], views: [], roles: new Map(), violations: [], events: [] };
  /** The faults that are in force, by what will end them. */
  const open = new Map();
  const generationsAt = new Map();
  /** Each cut, with a test for the peers on its other side. It is drawn only for its own group. */
  const farSides = [];

  function close(key, at) {
    for (const fault of open.get(key) ?? []) fault.to = at;
    open.delete(key);
  }

  function begin(key, at, peers, kind, label) {
    close(key, at);
    const faults = peers.map((peer) => ({ peer, kind, label, from: at, to: kind === "instant" ? at : end }));
    run.faults.push(...faults);
    if (key) open.set(key, faults);
    return `${peers.length > 6 ? `${peers.length} peers` : peers.map((peer) => `peer-${peer}`).join(", ")}: ${label}`;
  }

  /** A process that dies says nothing of its roles. */
  function endGenerations(peer, at) {
    for (const generation of generationsAt.get(`peer-${peer}`) ?? []) generation.to = Math.min(generation.to, at);
    generationsAt.delete(`peer-${peer}`);
  }

  /** Notes one action, and gives it in words. */
  function fault(at, action) {
    if (action === "CopyDisks") return "every disk is copied";
    const [[name, what]] = Object.entries(action);
    const peer = what.peer ?? what;
    if (name === "Kill" || name === "PowerLoss") {
      endGenerations(peer, at);
      close(`paused ${peer}`, at);
    }
    if (name in DOWN) return begin(`dead ${peer}`, at, [peer], "dead", DOWN[name]);
    switch (name) {
      case "Start":
        close(`dead ${peer}`, at);
        if (what.disk === "Kept") return `peer-${peer}: started`;
        return begin(null, at, [peer], "instant", `started on an ${what.disk.toLowerCase()} disk`);
      case "Pause":
        return begin(`paused ${peer}`, at, [peer], "paused", "paused");
      case "Resume":
        close(`paused ${peer}`, at);
        return `peer-${peer}: resumed`;
      case "Cut": {
        const [peers, others] = [what.group, what.from].map((places) => places?.flatMap((place) => place.Peer ?? []));
        const key = `cut ${what.id}`;
        const text = begin(key, at, peers, "cut", `${key}${what.one_way ? ", one way" : ""}${others ? ", from some" : ""}`);
        const isMajority = 2 * peers.length > run.views.at(-1)?.roster;
        const has = (other) => !peers.includes(other) && (others?.includes(other) ?? isMajority);
        if (peers.length) farSides.push({ cut: open.get(key)[0], has });
        return text;
      }
      case "Heal":
        close(`cut ${what}`, at);
        return `cut ${what} is healed`;
      case "Impair": {
        const label = impairments(what.impairment).join(", ");
        close(`impaired ${peer}`, at);
        return label ? begin(`impaired ${peer}`, at, [peer], "impaired", label) : `peer-${peer}: mended`;
      }
      default:
        return begin(null, at, [peer], "instant", { Join: "joined", Corrupt: "blocks rot", LoseFiles: "files deleted", DeclareLost: "declared lost", Drain: "drained", Undrain: "undrained", Remove: "removed" }[name] ?? name);
    }
  }

  const push = (map, key, value) => (map.get(key) ?? map.set(key, []).get(key)).push(value);

  /** What the line before an activation said of its cause. */
  let handoff;

  for (const [nanos, owner, text] of lines) {
    const at = nanos / 1e9;
    const event = { at, text, kind: "" };
    let found;
    if ((found = text.match(/^handoff (.*)/))) {
      handoff = JSON.parse(found[1]);
      continue;
    } else if ((found = text.match(/^stage: (.*)/))) {
      if (run.stages.length) run.stages.at(-1).to = at;
      run.stages.push({ label: found[1], from: at, to: end });
    } else if ((found = text.match(/^fault (.*)/))) {
      event.text = fault(at, JSON.parse(found[1]));
    } else if ((found = text.match(/^view (\d+) \S+ (\d+) of (\d+) up/))) {
      run.views.push({ at, text, version: found[1], up: Number(found[2]), roster: Number(found[3]) });
    } else if ((found = text.match(/^(de)?activated (.*) (\d+)$/s))) {
      const [, ended, role, number] = found;
      Object.assign(event, { kind: "activation", text: `${owner} ${ended ?? ""}activated ${role} in generation ${number}` });
      if (ended) {
        const generation = run.roles.get(role)?.findLast((other) => other.number === number);
        if (generation) generation.to = at;
      } else {
        const generation = { number, owner, from: at, to: end, event, handoff };
        handoff = undefined;
        push(run.roles, role, generation);
        push(generationsAt, owner, generation);
      }
    } else if ((found = text.match(/^VIOLATION (.*)/s))) {
      run.violations.push(Object.assign(event, { kind: "violation", text: found[1] }));
    }
    run.events.push(event);
  }
  const faultsAt = Map.groupBy(run.faults, ({ peer }) => `peer-${peer}`);
  const viewTimes = new Map(run.views.map(({ version, at }) => [Number(version), at]));
  for (const generations of run.roles.values()) {
    generations.slice(1).forEach((after, index) => {
      const at = viewTimes.get(after.handoff?.view);
      // An earlier change explains the generation before.
      if (!(at > generations[index].from)) return;
      const { peer } = after.handoff;
      const cuts = farSides.filter(({ has }) => has(Number(peer.slice("peer-".length)))).map(({ cut }) => cut);
      after.cause = causeOf(after.handoff, at, [...(faultsAt.get(peer) ?? []), ...cuts]);
      after.event.text += `, ${after.cause}`;
    });
  }
  run.events.sort((a, b) => a.at - b.at);
  return run;
}
