// The servers by zone, each with its traffic, and the allocators with their shards.
import { $, element, patch, withData } from "./dom.js";
import { count, formatPercent, formatRate, formatSum } from "./words.js";

const TONES = { serving: "good", silent: "bad", starting: "idle", stopped: "idle", unknown: "idle" };
const MOST_NAMED = 48;  // A larger fleet is drawn as squares, and names only a few servers that are not well.
const MOST_NAMED_FAULTS = 24;
const BUSIEST_NAMED = 4;
const OVERLOADED = 0.95;

// A cordon or a hold on even shares keeps a leased server from being green, but hides no fault.
function toneOf(node, evenShares) {
  if (node.state !== "leased") return TONES[node.state] ?? "warn";
  return node.cordoned ? "cordoned" : evenShares ? "warn" : "good";
}

// In tenths, as the page's security policy allows no inline style.
const filled = (made, part, title) => Object.assign(withData(made, { load: Math.round(10 * Math.min(part, 1)) }), { title });

function describeServer(server, evenShares) {
  const { state, policy_in_use: policy = "stop" } = server.entry;
  return [`${server.id}: ${server.state}`, state !== "active" && state,
    evenShares && server.state === "leased" && "held to an even share",
    policy !== "stop" && `forwarding by the outage policy ${policy}`,
    server.counted && `forwards ${formatRate(server.forwarded_bps)}, drops ${formatRate(server.dropped_bps)}`,
    server.version !== undefined && `version ${server.version}`].filter(Boolean).join(", ");
}

function zoneNote(name, servers, status) {
  const counts = (limits) => Boolean(limits.counted_zones?.names.includes(name));
  if (status.next_limits && counts(status) !== counts(status.next_limits)) return counts(status) ? "being removed" : "being added";
  const leaving = servers.filter(({ entry }) => ["draining", "drained"].includes(entry.state)).length;
  return name && leaving === servers.length ? "being removed" : leaving && `${leaving} leaving`;
}

function zoneHeading(name, servers, status, alone) {
  const counted = servers.filter((server) => server.counted);
  const known = servers.every((server) => server.state !== "unknown");
  const facts = [
    known ? `${servers.filter((server) => server.state === "leased").length} of ${servers.length} leased` : count(servers.length, "server"),
    counted.length && formatSum(counted.reduce((sum, server) => sum + server.forwarded_bps, 0), servers),
    zoneNote(name, servers, status)].filter(Boolean);
  return element("p", "", element("b", "", name ? `Zone ${name}` : alone ? "Servers" : "No zone"),
    element("span", "quiet", ` ${facts.join(" · ")}`));
}

function zonesOf(servers, status, evenShares) {
  const dense = servers.length > MOST_NAMED;
  const busiest = servers.filter((server) => server.forwarded_bps).sort((one, other) => other.forwarded_bps - one.forwarded_bps);
  const faults = servers.filter((server) => toneOf(server, evenShares) !== "good").length;
  const chip = (server) => {
    const tone = toneOf(server, evenShares);
    const label = [server.id + (server.cordoned ? " cordoned" : ""),
      element("small", "", server.counted ? formatRate(server.forwarded_bps) : "–")];
    if (dense) label.length = tone !== "good" && faults <= MOST_NAMED_FAULTS ? 1 : 0;
    return filled(element("li", `node ${tone}`, ...label), server.forwarded_bps / busiest[0]?.forwarded_bps || 0,
      describeServer(server, evenShares));
  };
  const zoneOf = (server) => server.entry.zone ?? "";
  const names = [...new Set([...servers.map(zoneOf), ...(status.counted_zones?.names ?? [])])].sort();
  const parts = names.map((name) => {
    const own = servers.filter((server) => zoneOf(server) === name);
    return element("div", "", zoneHeading(name, own, status, names.length === 1), element("ul", dense ? "dense" : "", ...own.map(chip)));
  });
  if (dense && busiest.length) {
    const named = busiest.slice(0, BUSIEST_NAMED).map((server) => `${server.id} ${formatRate(server.forwarded_bps)}`);
    parts.push(element("p", "quiet", `A stronger colour is more traffic. Busiest: ${named.join(", ")}.`));
  }
  return element("div", "zones", ...parts);
}

// Such as "0–7, 16".
const asRanges = (numbers) => numbers.filter((number) => !numbers.includes(number - 1)).map((first) => {
  const last = numbers.find((number) => number >= first && !numbers.includes(number + 1));
  return last === first ? `${first}` : `${first}–${last}`;
}).join(", ");

function allocatorRow({ entry: { zone, shards = [], slice_threads: threads = [] }, ...replica }, leader) {
  const used = threads.filter((thread) => thread.shards.length || thread.busy);
  const bar = ({ busy, shards: own }) =>
    filled(element("li", busy > OVERLOADED ? "warn" : "forwarded"), busy,
      `${own.length ? `shards ${asRanges(own)}` : "receiving"}: ${formatPercent(busy)} of a core`);
  const facts = [replica.state !== "serving" && replica.state, replica.id === leader && "leader", zone && `zone ${zone}`];
  return element("tr", "",
    element("td", "quiet", element("span", `node ${toneOf(replica)}`, replica.id), ` ${facts.filter(Boolean).join(", ")}`),
    element("td", "", asRanges(shards) || "–"),
    element("td", "", element("ul", "threads", ...used.map(bar))),
    element("td", "number", used.length ? formatPercent(Math.max(...used.map((thread) => thread.busy))) : "–"));
}

// `region` is an answer of /v1/overview. Each of its nodes gets its `entry` in the answer of /v1/status.
export function showFleet(region, status = { allocators: [], servers: [] }) {
  const entries = new Map([...status.allocators, ...status.servers].map((entry) => [entry.id, entry]));
  const joined = (nodes) => nodes.map((node) => ({ ...node, entry: entries.get(node.id) ?? {} }));
  const headings = ["Allocator", "Shards", "Threads"].map((heading) => element("th", "", heading));
  patch($("fleet"), zonesOf(joined(region.servers), status, region.even_shares),
    element("table", "allocators", element("thead", "", element("tr", "", ...headings, element("th", "number", "Busiest"))),
      element("tbody", "", ...joined(region.allocators).map((replica) => allocatorRow(replica, region.leader)))));
}
