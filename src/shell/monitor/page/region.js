// The header, the tiles and the busiest groups, from /v1/overview and /v1/status.
import { $, element, lookUp, patch, shadowMark, showTile, withData } from "./dom.js";
import { showFleet } from "./fleet.js";
import { count, formatMillis, formatRate, formatSum, names, timeOfDay } from "./words.js";

const TRAFFIC_TILES = ["forwarded", "below", "delay"];
const TILES = ["leased", "serving", ...TRAFFIC_TILES];

function showVerdict(text, tone, problems) {
  Object.assign($("verdict"), { className: `pill ${tone}`, hidden: false });
  patch($("verdict"), text);
  patch($("problems"), ...problems.map((parts) => element("li", "", ...[parts].flat())));
}

// What an operator should know, though nothing is wrong.
function noticesIn({ upgrade, level, outage_policy: policy, next_limits: next }) {
  return [upgrade !== "finished" && `An upgrade from level ${level} is ${upgrade === "ready" ? "ready to finish" : "under way"}.`,
    next && "The region's limits are changing.",
    policy !== "stop" && `The outage policy is ${policy}.`].filter(Boolean);
}

function busyRow(cap, chosen) {
  const gauge = typeof cap.cap === "string" ? cap.cap : Object.assign(element("progress", ""), {
    max: cap.cap, value: cap.forwarded_bps,
    title: `${formatRate(cap.forwarded_bps)} of ${formatRate(cap.cap)}, on ${count(cap.servers, "server")}`,
  });
  const real = cap.dropped_bps - cap.shadow_dropped_bps;
  const dropped = [real && formatRate(real), cap.shadow_dropped_bps && `(would drop ${formatRate(cap.shadow_dropped_bps)})`]
    .filter(Boolean).join(" ") || "–";
  return withData(element("tr", cap.group === chosen ? "chosen" : "",
    element("td", "", lookUp(cap.group), ...shadowMark(cap.shadow)),
    element("td", "quiet", cap.direction),
    element("td", "quiet optional", gauge),
    element("td", "number", formatRate(cap.offered_bps)),
    element("td", cap.dropped_below_cap_bps ? "number bad" : "number", dropped),
    element("td", "number optional", cap.mean_delay_ms ? formatMillis(cap.mean_delay_ms) : "–")),
  { key: `${cap.direction} ${cap.group}` });
}

// Packets that waited, as in the socket of a paused server, leave in a later second than they came in.
function originOfForwarded({ offered_bps: offered, forwarded_bps: forwarded, servers }) {
  const isMore = forwarded > offered && formatRate(forwarded) !== formatRate(offered);
  return isMore ? `${formatSum(offered, servers)} offered, and ${formatRate(forwarded - offered)} from earlier` : `of ${formatSum(offered, servers)} offered`;
}

export function showRegion(region, status, chosen) {
  const reported = status.problems;
  const { allocators, servers } = region;
  const active = servers.filter((server) => server.active);
  const unknown = active.filter((server) => server.state === "unknown");
  const unleased = active.filter((server) => !["leased", "unknown"].includes(server.state));
  const cordoned = active.filter((server) => server.cordoned);
  const unheard = allocators.filter((replica) => replica.state === "unknown");
  const down = allocators.filter((replica) => !["serving", "unknown"].includes(replica.state));
  const overflowing = region.servers.filter((server) => server.socket_dropped_packets > 0);
  const uncounted = region.servers.filter((server) => !server.counted);
  const losing = region.dropped_below_cap_bps > 0.01 * region.offered_bps;
  const lost = overflowing.reduce((sum, server) => sum + server.socket_dropped_packets, 0);
  const unreported = down.filter(({ id }) => !reported.some((problem) => problem.split(/\W/).includes(id)));

  const problems = [...reported,
    unheard.length && `unknown, as they are not heard by ${region.replica}: ${names(unheard)}`,
    unreported.length && `not serving: ${names(unreported)}`,
    lost && `lost ${count(lost, "packet")} to a full data socket in the last 10 s: ${names(overflowing)}`,
    losing && `${formatRate(region.dropped_below_cap_bps)} is dropped below caps`].filter(Boolean);
  if (!region.owner) showVerdict("This replica sees no majority", "bad", problems);
  else if (region.even_shares) showVerdict("Every cap is held to even shares", "bad", problems);
  else if (unleased.length) showVerdict(`${count(unleased.length, "server")} without a lease`, "warn", problems);
  else if (down.length) showVerdict(`${count(down.length, "allocator")} not serving`, "warn", problems);
  else if (lost) showVerdict(`${count(overflowing.length, "server")} lost packets unread`, "warn", problems);
  else if (losing) showVerdict("Dropping below caps", "warn", problems);
  else if (problems.length) showVerdict(count(problems.length, "problem"), "warn", problems);
  else showVerdict("Healthy", "good", problems);

  patch($("source"), `As seen by ${region.replica}` + (region.at ? ` at ${timeOfDay(region.at)} UTC` : ""));
  showTile("leased", unknown.length ? "unknown" : `${active.length - unleased.length} of ${active.length}`,
    `${cordoned.length ? `${cordoned.length} cordoned; ` : ""}${count(region.groups, "group")}, version ${region.version}`,
    unleased.length + unknown.length ? "warn" : "");
  showTile("serving", unheard.length ? "unknown" : `${allocators.length - down.length} of ${allocators.length}`,
    region.leader ? `${region.leader} leads` : "no leader is known", !region.owner ? "bad" : down.length + unheard.length ? "warn" : "");
  showTile("forwarded", formatSum(region.forwarded_bps, servers), originOfForwarded(region) +
    (uncounted.length ? `; ${uncounted.length > 3 ? count(uncounted.length, "server") : names(uncounted)} not counted` : ""));
  showTile("below", formatSum(region.dropped_below_cap_bps, servers),
    `and ${formatSum(region.dropped_over_cap_bps, servers)} over caps`, losing ? "bad" : "");
  showTile("delay", formatMillis(region.mean_delay_ms), `on average; ${formatMillis(region.longest_delay_ms)} at most`);
  const blind = uncounted.length === servers.length;
  if (blind) for (const id of TRAFFIC_TILES) showTile(id, "unknown", "no server was counted");
  patch($("notices"), ...noticesIn(status).map((notice) => element("li", "", notice)));
  showFleet(region, status);
  patch($("busiest"), ...region.busiest.map((cap) => busyRow(cap, chosen)));
  $("no-traffic").hidden = region.busiest.length > 0;
  patch($("no-traffic"), blind ? "The traffic is unknown." :
    `No group had traffic in the last second${uncounted.length ? ", on the servers that were counted" : ""}.`);
}

// What is shown may be out of date, though the call has not failed yet.
export function showSlowness(last) {
  showVerdict(`Waiting for ${last?.replica ?? "this replica"}`, "warn", []);
}

// Nothing that the replica said earlier may pass for news. `last` is its last overview, if it gave any.
export function showOutage(last, reason) {
  const allocators = last?.allocators ?? [];
  const links = allocators.filter((replica) => replica.id !== last.replica && /^https?:/.test(replica.url))
    .flatMap((replica) => [" ", Object.assign(element("a", "", replica.id), { href: `${replica.url}/${location.hash}` })]);
  showVerdict(`${last?.replica ?? "This replica"} does not answer`, "bad",
    [reason, links.length && ["Try another replica:", ...links]].filter(Boolean));
  patch($("source"));
  for (const id of TILES) showTile(id, "–", "");
  const unknown = ({ id }) => ({ id, state: id === last.replica ? "silent" : "unknown" });
  showFleet({ allocators: allocators.map(unknown), servers: last?.servers.map(unknown) ?? [] });
  patch($("notices"));
  patch($("busiest"));
  $("no-traffic").hidden = true;
}
