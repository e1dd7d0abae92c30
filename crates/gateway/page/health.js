// The fabric's verdict on its own health: the headline, the figures for copies and disks, and the troubles.

import { $, element, figure, number, size, update } from "./dom.js";
import { link, missing } from "./fabric.js";

const MOST_LINES = 50;
const MOST_NAMES = 5;
const CLASSES = { healthy: "up", blocked: "down", degraded: "unsettled", unavailable: "down", unknown: "unsettled" };

function showHeadline(className, text) {
  $("#health").className = className;
  update($("#health"), text);
}

/** Takes back the figures, when there is no news to stand by them. */
export function showNoHealth(why) {
  showHeadline("down", why);
  for (const value of $("#copies").querySelectorAll("dd")) Object.assign(value, { className: "unsettled", textContent: "unknown" });
}

function listed(names) {
  const more = names.length - MOST_NAMES;
  return `${names.slice(0, MOST_NAMES).join(", ")}${more > 0 ? ` and ${number(more)} more` : ""}`;
}

function headline(health, status, absent) {
  if (!status.majority) {
    return ["down", `No majority in reach, so this may be out of date${absent.length ? `. Missing: ${listed(absent)}` : ""}`];
  }
  const word = health.condition[0].toUpperCase() + health.condition.slice(1);
  const awaited = listed(status.view_waits_for);
  if (!awaited) return [CLASSES[health.condition], `${word}: ${health.text}`];
  return [health.condition === "unavailable" ? "down" : "unsettled", `${word}: ${health.text}. The next view waits for ${awaited}`];
}

/** Each text begins with its peer's name. */
const line = ({ peer, text }) => element("li", {}, link(peer), text.slice(peer.length));

export function showHealth(health, status, fabric) {
  const fullSlots = fabric.slots_full;
  const absent = status.majority ? [] : missing(fabric);
  const [className, text] = headline(health, status, absent);
  const problem = health.problems.find((it) => !it.startsWith("it is unknown"));
  if (fullSlots && status.majority) {
    showHeadline("down", `${text}. Writes of new chunks are refused in ${number(fullSlots)} of ${number(health.slots)} slots, whose holders are full`);
  } else if (problem && status.majority) {
    showHeadline(className === "up" ? "unsettled" : className, `${text}. But ${problem}`);
  } else {
    showHeadline(className, text);
  }
  const { slots, slots_short: short, slots_unavailable: unavailable, fullest_peer: fullest } = health;
  const isKnown = health.age_ms !== null;
  // A slot with several troubles may be counted as short for each.
  const bound = short ? "at least " : "";
  const whole = isKnown && health.condition !== "unknown" ? `${bound}${number(slots - short)} of ${number(slots)}` : "unknown";
  const hasDisks = isKnown && fullest;
  const { exposure, lost_chunks: lost, slots_with_more_lost: hasMoreLost } = health;
  const atRisk = Math.max(exposure.site?.slots_lost ?? 0, exposure.host?.slots_lost ?? 0);
  update(
    $("#copies"),
    figure("Slots with three copies", whole, ["healthy", "blocked"].includes(health.condition) ? "" : "unsettled"),
    figure("Slots that can't serve", status.majority ? number(unavailable) : "unknown", unavailable ? "down" : ""),
    figure("Lost chunks", status.majority || lost ? `${hasMoreLost ? "over " : ""}${number(lost)}` : "unknown", lost || hasMoreLost ? "down" : ""),
    figure("Slots in one site or host", number(atRisk), atRisk ? "unsettled" : ""),
    figure("Disks free", hasDisks ? `${size(health.free_bytes)} of ${size(health.total_bytes)}` : "unknown"),
    figure(hasDisks ? `Least free, on ${fullest}` : "Least free", hasDisks ? size(health.fullest_free_bytes) : "unknown"),
  );
  const isDown = new Set(health.troubles.filter(({ cause }) => cause === "down").map(({ peer }) => peer));
  const silent = absent.filter((peer) => !isDown.has(peer)).map((peer) => ({ peer, text: `${peer} does not answer this peer` }));
  const lists = [silent, health.troubles, health.drains];
  const lines = lists.flatMap((list) => list.slice(0, MOST_LINES));
  const more = lists.flat().length + health.unlisted + health.unlisted_effects + health.unlisted_roles - lines.length;
  const texts = [...health.blocked_roles, ...health.refused_effects, exposure.region, exposure.site, exposure.host].filter(Boolean).map(({ text }) => text);
  const others = [...health.problems.slice(0, MOST_LINES), ...texts].map((text) => element("li", {}, text));
  update($("#troubles"), ...lines.map(line), ...others, more ? element("li", {}, `and ${number(more)} more`) : "");
  $("#troubles").parentElement.hidden = !lines.length && !others.length;
}
