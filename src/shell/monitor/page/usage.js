// What the chosen group is billed for this month, from /v1/usage, and how much of its quota is left.
import { $, caption, element, patch, table } from "./dom.js";
import { plotUsage } from "./plots.js";
import { count, formatBytes, formatRate } from "./words.js";

const heading = () => element("h3", "", "Usage this month");

function quotaParts({ used_bytes: used, allowed_bytes: allowed, quota_direction: direction, quota_pool: pool, ...quota }) {
  const counted = `${direction === "both" ? "" : ` for ${direction}`}${pool ? `, shared in the pool ${pool}` : ""}`;
  return [element("p", "quota", `${formatBytes(used)} is used of a quota of ${formatBytes(allowed)}${counted}. ` +
    `${quota.quota_reached ? "The cap is now" : "After that, the cap is"} ${formatRate(quota.over_quota)} until ${quota.until.slice(0, 10)}.`),
  Object.assign(element("progress", ""), { max: allowed || 1, value: used })];
}

export function showUsage(usage, quota) {
  const row = (name) => [name, formatBytes(usage[name].bytes), usage[name].p95_bps === null ? "–" : formatRate(usage[name].p95_bps)];
  const parts = [heading(), ...(quota ? quotaParts(quota) : []),
    table("totals", ["", "Forwarded", "95th percentile"], [row("ingress"), row("egress")])];
  if (usage.intervals_with_gaps) {
    parts.push(element("p", "error", `Records are missing in ${count(usage.intervals_with_gaps, "interval")}, so these may be too low.`));
  }
  const intervals = usage.intervals.filter((interval) => !interval.open);
  if (intervals.length > 1) {
    parts.push(caption("Rate in each five minutes", { forwarded: "ingress", offered: "egress" }),
      plotUsage(Math.max($("group").clientWidth, 240), { ...usage, intervals }));
  }
  patch($("usage"), ...parts);
}

export const showNoUsage = (reason) => patch($("usage"), heading(), element("p", "quiet", reason));
