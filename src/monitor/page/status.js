// Text from the API only ever becomes text nodes, never markup.
import { formatRate, plotRates, plotSlices } from "./plots.js";

const REFRESH_MS = 2000;
const TONES = { leased: "good", serving: "good", silent: "bad", starting: "idle", stopped: "idle" };
const $ = (id) => document.getElementById(id);

class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function call(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(5000),
  });
  const body = await response.json();
  if (!response.ok) throw new Refusal(response.status, body.error.message);
  return body;
}

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

const shadowMark = (shadow) => (shadow ? [element("span", "pill warn", "shadow")] : []);

// The chosen group lives in the address, so that it can be shared.
const choice = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
const choose = (group, direction) => (location.hash = new URLSearchParams({ group, direction }));

function showTile(id, value, note, tone = "") {
  Object.assign($(id), { textContent: value, className: tone });
  $(`${id}-note`).textContent = note;
}

function showVerdict(text, tone) {
  Object.assign($("verdict"), { textContent: text, className: `pill ${tone}`, hidden: false });
}

function showHealth(region) {
  const active = region.servers.filter((server) => server.active);
  const unleased = active.filter((server) => server.state !== "leased").length;
  const down = region.allocators.filter((replica) => replica.state !== "serving").length;
  const losing = region.dropped_below_cap_bps > 0.01 * region.offered_bps;
  const unheard = region.servers.length - region.servers_heard;

  if (!region.owner) showVerdict("This replica sees no majority", "bad");
  else if (unleased) showVerdict(`${unleased} ${unleased === 1 ? "server" : "servers"} without a lease`, "warn");
  else if (down) showVerdict(`${down} ${down === 1 ? "allocator" : "allocators"} not serving`, "warn");
  else if (losing) showVerdict("Dropping below caps", "warn");
  else showVerdict("Healthy", "good");

  $("source").textContent = `As seen by ${region.replica}` + (region.at ? ` at ${region.at.slice(11, 19)} UTC` : "");
  showTile("leased", `${active.length - unleased} of ${active.length}`,
    `${region.groups.toLocaleString("en")} groups, version ${region.version}`, unleased ? "warn" : "");
  showTile("serving", `${region.allocators.length - down} of ${region.allocators.length}`,
    region.leader ? `${region.leader} leads` : "no leader", !region.owner ? "bad" : down ? "warn" : "");
  showTile("forwarded", formatRate(region.forwarded_bps),
    `of ${formatRate(region.offered_bps)} offered` + (unheard ? `; ${unheard} not counted` : ""));
  showTile("below", formatRate(region.dropped_below_cap_bps),
    `and ${formatRate(region.dropped_over_cap_bps)} over caps`, losing ? "bad" : "");
}

function showFleet(region) {
  const chip = (node) => Object.assign(element("li", TONES[node.state] ?? "warn", node.id), {
    title: `${node.id}: ${node.state}` + (node.version === undefined ? "" : `, version ${node.version}`),
  });
  $("fleet").replaceChildren(...region.allocators.map(chip), element("li", "break"), ...region.servers.map(chip));
}

function busyRow(cap) {
  const { group, direction } = choice();
  const link = element("button", "link", cap.group);
  link.onclick = () => choose(cap.group, cap.direction);
  const fill = element("div", "");
  fill.style.width = `${Math.min(100, (100 * cap.forwarded_bps) / cap.cap)}%`;
  const gauge = Object.assign(element("div", "gauge", fill), {
    title: `${formatRate(cap.forwarded_bps)} of ${formatRate(cap.cap)}, on ${cap.servers} servers`,
  });
  const dropped = cap.dropped_bps === 0 ? "–" : cap.shadow ? `(${formatRate(cap.dropped_bps)})` : formatRate(cap.dropped_bps);
  return element("tr", cap.group === group && cap.direction === direction ? "chosen" : "",
    element("td", "", link, ...shadowMark(cap.shadow)),
    element("td", "quiet", cap.direction),
    element("td", "", gauge),
    element("td", "number", formatRate(cap.offered_bps)),
    element("td", cap.cause && cap.cause !== "over_cap" && !cap.shadow ? "number bad" : "number", dropped));
}

async function showGroup(region) {
  const hash = location.hash;
  const { group, direction } = choice();
  if (!group) return;
  const answer = await call(`v1/explain/${encodeURIComponent(group)}`).catch((error) => error);
  if (hash !== location.hash) return;
  $("plots").hidden = answer instanceof Error;
  if (answer instanceof Error) {
    $("group-name").textContent = "One group";
    $("summary").textContent = "";
    $("missing").textContent = answer.message;
    return;
  }
  $("direction").value = direction === "egress" ? "egress" : "ingress";
  const shown = answer[$("direction").value];
  $("group-name").replaceChildren(answer.group, element("span", "pill idle", answer.mode), ...shadowMark(answer.shadow));
  $("summary").textContent = shown.summary;
  const missing = [...new Set(answer.missing.map((blank) => blank.node))];
  $("missing").textContent = answer.complete ? "" : `Data is missing from ${missing.join(", ")}.`;
  plotRates($("rate-plot"), answer, shown);
  plotSlices($("slice-plot"), answer, shown, region.servers);
}

function signOut(reason) {
  sessionStorage.removeItem("token");
  $("sign-in-error").textContent = reason;
  $("source").textContent = "";
  $("region").hidden = $("sign-out").hidden = $("verdict").hidden = true;
  $("sign-in").hidden = false;
  $("token").focus();
}

let timer;
async function refresh() {
  clearTimeout(timer);
  if (!sessionStorage.token || document.hidden) return;
  try {
    const region = await call("v1/overview");
    if (!sessionStorage.token) return;
    Object.assign($("region"), { hidden: false, className: "" });
    $("sign-out").hidden = false;
    $("sign-in").hidden = true;
    showHealth(region);
    showFleet(region);
    $("busiest").replaceChildren(...region.busiest.map(busyRow));
    $("no-traffic").hidden = region.busiest.length > 0;
    if (!choice().group && region.busiest.length > 0) choose(region.busiest[0].group, region.busiest[0].direction);
    else await showGroup(region);
  } catch (error) {
    if (error.status === 401) return signOut("That token is not known to this region.");
    $("region").className = "stale";
    showVerdict(error instanceof Refusal ? error.message : "This replica does not answer", "bad");
  }
  clearTimeout(timer);
  timer = setTimeout(refresh, REFRESH_MS);
}

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  $("token").value = "";
  refresh();
};
$("search").onsubmit = (event) => {
  event.preventDefault();
  choose($("subject").value.trim(), $("direction").value);
};
$("direction").onchange = () => choice().group && choose(choice().group, $("direction").value);
$("sign-out").onclick = () => signOut("");
window.onhashchange = document.onvisibilitychange = refresh;

if (sessionStorage.token) refresh();
else signOut("");
