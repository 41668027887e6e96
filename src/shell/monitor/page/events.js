// The newest events, from /v1/events.
import { $, element, lookUp, patch, withData } from "./dom.js";
import { timeOfDay } from "./words.js";

// Every other kind is a change.
const LABELS = {
  group_boosted: ["good", "boost"], group_boost_ended: ["idle", "boost"],
  group_suspended: ["bad", "suspended"], group_resumed: ["good", "resumed"],
  quota_warning: ["warn", "quota"], quota_reached: ["bad", "quota"], quota_lifted: ["good", "quota"],
  group_topped_up: ["good", "top-up"],
  cap_full: ["warn", "cap full"], cap_eased: ["good", "eased"],
  provider_drops: ["bad", "drops"], provider_drops_ended: ["good", "ended"],
  server_down: ["bad", "down"], server_up: ["good", "up"],
  allocator_down: ["bad", "down"], allocator_up: ["good", "up"],
  traffic_unknown: ["idle", "unknown"], traffic_known: ["idle", "known"],
  nodes_unknown: ["idle", "unknown"], nodes_known: ["idle", "known"],
};

function eventRow({ kind, cursor, time, group, direction, summary, actor, sortTime }, today) {
  const [tone, label] = LABELS[kind] ?? ["idle", "change"];
  const when = sortTime && `${time ? "" : "after "}${sortTime.startsWith(today) ? "" : `${sortTime.slice(0, 10)} `}${timeOfDay(sortTime)}`;
  return withData(element("tr", "",
    Object.assign(element("td", "quiet", when), { title: time ?? "" }),
    element("td", "", element("span", `pill ${tone}`, label)),
    element("td", "", ...(group ? [lookUp(group, direction && time), " "] : []), summary,
      element("span", "quiet", actor ? ` by ${actor}` : ""))),
  { key: cursor });
}

// The log is in the order of saving, which for a condition is later than its time. An event with no time keeps its place.
function inOrderOfTime(events) {
  let latest = "";
  const placed = events.map((event) => {
    if (event.time > latest) latest = event.time;
    return { ...event, sortTime: event.time ?? latest };
  });
  const second = ({ sortTime }) => sortTime.slice(0, 19);  // Conditions are timed no finer.
  return placed.sort((one, other) => second(one).localeCompare(second(other)));
}

export function showEvents({ events }, region) {
  const rows = inOrderOfTime(events).map((event) => eventRow(event, region.at?.slice(0, 10))).reverse();
  patch($("events"), element("table", "", element("tbody", "", ...rows)));
}

export const clearEvents = (note = "") => patch($("events"), element("p", "quiet", note));
