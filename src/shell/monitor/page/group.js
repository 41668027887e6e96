// The panel for one group, from an answer of /v1/explain.
import { $, caption, element, patch, shadowMark, table } from "./dom.js";
import { plotDelay, plotRates, plotSlices } from "./plots.js";
import { formatMillis, formatRate, timeOfDay } from "./words.js";

const DIRECTIONS = { ingress: "Ingress", egress: "Egress" };
const CHANGES_SHOWN = 20;
const REASONS = {
  no_answer: "did not answer", not_recorded: "recorded nothing", removed: "left the roster",
  averaged: "stalled or restarted",
  estimated: "full socket, so the loss is an estimate",
  changes_unknown: "no record of the changes since, so the group and its settings may be today's",
};

// "10 Mbps, then unlimited". A long list is cut in the middle.
function capsInWords(caps) {
  const words = caps.map(({ cap }) => formatRate(cap));
  if (words.length > 7) words.splice(3, words.length - 6, `${words.length - 6} others`);
  return words.join(", then ");
}

function describeCeiling({ member, caps }) {
  return (member ?? "(since removed)") + (caps?.length ? ` (${capsInWords(caps)})` : "");
}

// Those that dropped the most, and then the busiest of the others.
function ceilingRows({ ceilings: dropping, ceiling_rates: busiest }) {
  const rates = (busy) => (busy ? [formatRate(busy.offered_bps), formatRate(busy.forwarded_bps)] : ["", ""]);
  const twin = (list, { member }) => list.find((other) => other.member === member);
  return [
    ...dropping.map((ceiling) => [describeCeiling(ceiling), ...rates(twin(busiest, ceiling)), formatRate(ceiling.dropped_bps)]),
    ...busiest.filter((busy) => !twin(dropping, busy))
      .map((busy) => [describeCeiling({ member: busy.member, caps: [busy] }), ...rates(busy), "–"])];
}

// A ceiling's drops are one sum over the whole period.
function headingOfCeilingDrops({ real_drops: real, shadow_drops: spared }) {
  if (!spared.dropped_bytes_by_cause.over_ceiling) return "Dropped";
  return real.dropped_bytes_by_cause.over_ceiling ? "Did or would drop" : "Would drop";
}

function figures(direction, lacking) {
  const rate = (bitsPerSecond) => (lacking ? "≥ " : "") + formatRate(bitsPerSecond);
  const row = (label, measure) => [label, rate(measure.mean_bps), rate(measure.peak_bps)];
  const dropRows = (label, drops) => [row(label, drops.dropped), row("… below the cap", drops.dropped_below_cap)];
  const tables = [table("rates", ["", "Mean", "Peak"], [
    row("offered", direction.offered),
    row("forwarded", direction.forwarded),
    ...dropRows("dropped", direction.real_drops),
    ...(direction.shadow || direction.shadow_dropped_bytes ? dropRows("would drop", direction.shadow_drops) : []),
    ...(direction.marked.bytes ? [row("marked with ECN", direction.marked)] : []),
    ["added delay", formatMillis(direction.delay.mean_ms), formatMillis(direction.delay.longest_ms)],
  ])];
  if (direction.top_talkers.length) {
    tables.push(table("talkers", ["Top talker", "Offered", "Forwarded"], direction.top_talkers.map(
      (talker) => [talker.address, formatRate(talker.offered_bps), formatRate(talker.forwarded_bps)])));
  }
  const ceilings = ceilingRows(direction);
  if (ceilings.length) tables.push(table("ceilings", ["Ceiling", "Offered", "Forwarded", headingOfCeilingDrops(direction)], ceilings));
  return element("div", "figures", ...tables);
}

function describeCap({ cap, caps, current_cap: current }, deleted) {
  return `cap ${capsInWords(caps)}` + (cap === current || deleted ? "" : `, now ${formatRate(current)}`);
}

// One direction of another group that had the subject for part of the period.
function stayDetails(name, stay) {
  const direction = stay[name];
  if (direction.offered.bytes === 0) return [];
  const title = `${DIRECTIONS[name]} of ${stay.group}${stay.deleted ? " (since deleted)" : ""}, ` +
    `${timeOfDay(stay.from)} to ${timeOfDay(stay.until)}, ${describeCap(direction, stay.deleted)}`;
  return element("div", "stay", element("h3", "", title), figures(direction, stay.each_second_lacking.includes(true)));
}

// The changes to every group that is shown, in order of time.
function changesTable(answer) {
  const labelled = (group) => group.changes.map(({ at, setting, summary }) =>
    ({ at, summary: answer.elsewhere.length && setting !== "group" ? `${group.group}: ${summary}` : summary }));
  const groups = [answer, ...answer.elsewhere];
  const rows = groups.flatMap(labelled).sort((one, other) => one.at.localeCompare(other.at))
    .map(({ at, summary }) => [timeOfDay(at), summary]);
  const leftOut = groups.reduce((sum, group) => sum + group.changes_left_out, rows.splice(0, rows.length - CHANGES_SHOWN).length);
  if (leftOut) rows.unshift(["earlier", `${leftOut} more; choose a shorter period`]);
  const row = (cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));
  return rows.length ? [element("table", "changes", element("tbody", "", ...rows.map(row)))] : [];
}

function details(name, answer, fleet, live) {
  const direction = answer[name];
  const parts = [element("h3", "", `${DIRECTIONS[name]}, ${describeCap(direction, answer.deleted)}`)];
  if (direction.offered.bytes === 0) return [...parts, element("p", "quiet", direction.summary)];

  const width = Math.max($("group").clientWidth, 240);
  parts.push(figures(direction, answer.each_second_lacking.includes(true)),
    caption("Rate against the cap", { offered: "offered", forwarded: "forwarded", bad: "dropped below the cap",
      ...(direction.shadow_drops.dropped_below_cap.bytes ? { warn: "would drop below the cap" } : {}) }),
    plotRates(width, answer, direction, live ? direction.current_cap : direction.cap));
  if (direction.delay.longest_ms >= 1) {
    parts.push(caption("Added delay", { offered: "longest", forwarded: "mean" }), plotDelay(width, answer, direction));
  }
  const lastSecond = Date.parse(answer.until) - 1000;
  const carriers = direction.servers.filter((server) => Date.parse(server.last_traffic_at) === lastSecond);
  if (carriers.length) {
    parts.push(caption("Slices in the last second", { forwarded: "slice", pool: "from the pool", warn: "safe share", offered: "offered" }),
      plotSlices(width, carriers, fleet));
  }
  return parts;
}

function describeMissing(missing) {
  const blanks = missing.map((blank) => `${blank.node} (${REASONS[blank.reason]}, ${blank.seconds} s)`);
  const others = blanks.length > 6 ? ` and ${blanks.length - 6} more` : "";
  return blanks.length ? `Data is missing from ${blanks.slice(0, 6).join(", ")}${others}.` : "";
}

export function showGroup(answer, fleet, live) {
  patch($("group-name"), answer.group, element("span", "pill idle", answer.mode), ...shadowMark(answer.shadow),
    ...(answer.protected ? [element("span", "pill idle", "protected")] : []),
    ...(answer.in_force?.suspended ? [element("span", "pill bad", "suspended")] : []),
    ...(answer.in_force?.boost ? [element("span", "pill good", "boosted")] : []),
    ...(answer.in_force?.quota_reached ? [element("span", "pill warn", "over quota")] : []),
    ...(answer.deleted ? [element("span", "pill idle", "since deleted")] : []));
  const member = !answer.address ? "" :
    `${answer.address} ${answer.moved ? "was then" : "is"} ${answer.partly ? "partly " : ""}in ${answer.group}. `;
  const others = answer.also_in.filter((name) => !answer.elsewhere.some((stay) => stay.group === name))
    .map((name) => element("p", "error", `It has also been in ${name}, whose traffic is left out.`));
  patch($("summary"),
    element("p", "quiet", `${member}From ${answer.from.slice(0, 10)} ${timeOfDay(answer.from)} to ${timeOfDay(answer.until)} UTC:`),
    ...(answer.in_force ? [element("p", "", `It is now ${answer.in_force.summary}. ` +
      `Its plan has ingress ${formatRate(answer.plan.ingress_cap)} and egress ${formatRate(answer.plan.egress_cap)}.`)] : []),
    ...others,
    ...answer.on_networks.map(({ address, group }) => element("p", "error", `${address} is in ${group}, whose traffic is left out.`)),
    ...Object.entries(DIRECTIONS).map(([name, title]) => element("p", "", element("b", "", `${title}: `), answer[name].summary)),
    ...changesTable(answer));
  patch($("missing"), describeMissing(answer.missing));
  for (const name in DIRECTIONS) {
    patch($(name), ...details(name, answer, fleet, live), ...answer.elsewhere.flatMap((stay) => stayDetails(name, stay)));
  }
}

// The group's minimums, and its last changes that touched any.
export function showMinimums({ minimums = [] }, events) {
  const rate = (bitsPerSecond) => (bitsPerSecond ? formatRate(bitsPerSecond) : "–");
  const changes = events.filter((event) => event.set_minimums?.length || event.removed_minimums?.length).slice(-CHANGES_SHOWN)
    .map(({ time, summary }) => element("tr", "", element("td", "", time?.slice(0, 19).replace("T", " ")), element("td", "", summary)));
  patch($("minimums"), ...(minimums.length || changes.length ? [element("h3", "", "Minimums")] : []),
    ...(minimums.length ? [table("minimums", ["Address", "Ingress", "Egress"],
      minimums.map((one) => [one.member, rate(one.ingress_rate), rate(one.egress_rate)]))] : []),
    ...(changes.length ? [element("table", "changes", element("tbody", "", ...changes))] : []));
}

export function clearGroup(note, error = "") {
  patch($("group-name"), "One group");
  patch($("summary"), element("p", "quiet", note));
  patch($("missing"), error);
  for (const id of [...Object.keys(DIRECTIONS), "minimums", "usage"]) patch($(id));
}
