// The groups that lose the largest part of their traffic, however small they are, and those at their cap, from /v1/rates.
import { $, element, lookUp, patch, shadowMark, showTile, table, withData } from "./dom.js";
import { causeInWords, count, formatPercent, formatRate } from "./words.js";

// The provider's part comes first however small it is, as no flood excuses it.
function lossInWords({ dropped_bps: dropped, dropped_below_cap_bps: below, cause, cause_below_cap: fault, cap }, whole) {
  const customers = cause === "over_cap" ? `cap of ${formatRate(cap)}` : causeInWords(cause);
  if (!below) return [customers];
  if (below === dropped) return [causeInWords(fault)];
  const rest = cause === fault ? "over its limits" : customers;
  return [`${formatPercent(below / whole)} ${causeInWords(fault)}; `, element("br", ""),
    `${formatPercent((dropped - below) / whole)} ${rest}`];
}

function losingRows(group) {
  return ["ingress", "egress"].filter((name) => group[name].dropped_bps > 0 && group[name].cap !== "blocked").map((name) => {
    const rates = group[name];
    // What a full socket lost is not among the offered bytes.
    const whole = Math.max(rates.offered_bps, rates.forwarded_bps + rates.dropped_bps);
    return withData(element("tr", "",
      element("td", "", lookUp(group.group), ...shadowMark(group.shadow)),
      element("td", "quiet optional", name),
      element("td", `number ${rates.dropped_below_cap_bps ? "bad" : "warn"}`, formatPercent(rates.dropped_bps / whole)),
      element("td", "number optional", formatRate(rates.offered_bps)),
      element("td", "quiet", ...lossInWords(rates, whole))),
    { key: `${name} ${group.group}` });
  });
}

function showLosing(rows, note) {
  patch($("losing"), ...rows);
  $("losing-table").hidden = rows.length === 0;
  patch($("losing-note"), note);
}

export function clearFull() {
  $("full-card").hidden = true;
  patch($("full-list"));
}

export function showFull({ groups, groups_at_cap: all }) {
  const rows = groups.flatMap((group) => ["ingress", "egress"].filter((name) => group[name].at_cap).map((name) =>
    [lookUp(group.group), name, formatRate(group[name].cap), formatRate(group[name].offered_bps)]));
  $("full-card").hidden = all === 0;
  $("all-full").hidden = groups.length >= all;
  patch($("all-full"), `Show all ${all.toLocaleString("en")}`);
  patch($("full-list"), table("at-cap", ["Group", "Direction", "Cap", "Offered"], rows));
}

export function clearRates(note = "") {
  showTile("full", "–", "");
  showLosing([], note);
}

export function showRates(page, region) {
  if (page.missing.length === region.servers.length) return clearRates("The traffic is unknown.");
  const rows = page.groups.map(losingRows).filter((own) => own.length);
  const others = page.groups_losing - rows.length;
  showTile("full", page.groups_at_cap.toLocaleString("en"), `of ${count(page.busy_groups, "busy group")}`);
  showLosing(rows.flat(), [!rows.length && "No group lost a packet in the last second.",
    others && `${count(others, "other group")} lost a smaller part.`,
    !page.complete && `This leaves out ${count(page.missing.length, "server")}.`].filter(Boolean).join(" "));
}
