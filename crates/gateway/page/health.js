// The fabric's verdict on its own health: the headline, the figures for copies and disks, and the troubles.

import { $, element, figure, number, size } from "./dom.js";
import { link } from "./fabric.js";

const MOST_LINES = 50;
const CLASSES = { healthy: "up", degraded: "unsettled", unavailable: "down", unknown: "unsettled" };

function showHeadline(className, textContent) {
  Object.assign($("#health"), { className, textContent });
}

/** Takes back the figures, when there is no news to stand by them. */
export function showNoHealth(why) {
  showHeadline("down", why);
  for (const value of $("#copies").querySelectorAll("dd")) Object.assign(value, { className: "unsettled", textContent: "unknown" });
}

function headline(health, status) {
  if (!status.majority) return ["down", "No majority in reach, so this may be out of date"];
  const word = health.condition[0].toUpperCase() + health.condition.slice(1);
  const awaited = status.view_waits_for.slice(0, 5).join(", ");
  if (!awaited) return [CLASSES[health.condition], `${word}: ${health.text}`];
  return [health.condition === "unavailable" ? "down" : "unsettled", `${word}: ${health.text}. The next view waits for ${awaited}`];
}

/** Each text begins with its peer's name. */
const line = ({ peer, text }) => element("li", {}, link(peer), text.slice(peer.length));

export function showHealth(health, status, fullSlots) {
  const [className, text] = headline(health, status);
  if (fullSlots && status.majority) {
    showHeadline("down", `${text}. Writes of new chunks are refused in ${number(fullSlots)} of ${number(health.slots)} slots, whose holders are full`);
  } else {
    showHeadline(className, text);
  }
  const { slots, slots_short: short, slots_unavailable: unavailable, fullest_peer: fullest } = health;
  const isKnown = health.age_ms !== null;
  // A slot with several troubles may be counted as short for each.
  const bound = short ? "at least " : "";
  const whole = isKnown && health.condition !== "unknown" ? `${bound}${number(slots - short)} of ${number(slots)}` : "unknown";
  const hasDisks = isKnown && fullest;
  $("#copies").replaceChildren(
    figure("Slots with three copies", whole, health.condition === "healthy" ? "" : "unsettled"),
    figure("Slots that can't serve", status.majority ? number(unavailable) : "unknown", unavailable ? "down" : ""),
    figure("Disks free", hasDisks ? `${size(health.free_bytes)} of ${size(health.total_bytes)}` : "unknown"),
    figure(hasDisks ? `Least free, on ${fullest}` : "Least free", hasDisks ? size(health.fullest_free_bytes) : "unknown"),
  );
  const lines = [...health.troubles.slice(0, MOST_LINES), ...health.drains.slice(0, MOST_LINES)];
  const more = health.troubles.length + health.drains.length + health.unlisted + health.unlisted_effects - lines.length;
  const effects = health.refused_effects.map(({ text }) => element("li", {}, text));
  $("#troubles").replaceChildren(...lines.map(line), ...effects, more ? element("li", {}, `and ${number(more)} more`) : "");
  $("#troubles").parentElement.hidden = !lines.length && !effects.length;
}
