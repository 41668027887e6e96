// The groups that lose the largest part of their traffic, however small they are, from /v1/rates.
import { $, element, lookUp, patch, shadowMark, showTile, withData } from "./dom.js";
import { causeInWords, count, formatPercent, formatRate, isProvidersFault } from "./words.js";

function losingRows(group) {
  return ["ingress", "egress"].filter((name) => group[name].dropped_bps > 0 && group[name].cap !== "blocked").map((name) => {
    const { offered_bps: offered, dropped_bps: dropped, cause, cap } = group[name];
    return withData(element("tr", "",
      element("td", "", lookUp(group.group), ...shadowMark(group.shadow)),
      element("td", "quiet optional", name),
      element("td", `number ${isProvidersFault(cause) ? "bad" : "warn"}`, formatPercent(dropped / Math.max(offered, dropped))),
      element("td", "number optional", formatRate(offered)),
      element("td", "quiet", cause === "over_cap" ? `cap of ${formatRate(cap)}` : causeInWords(cause))),
    { key: `${name} ${group.group}` });
  });
}

function showLosing(rows, note) {
  patch($("losing"), ...rows);
  $("losing-table").hidden = rows.length === 0;
  patch($("losing-note"), note);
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
