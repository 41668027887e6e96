// Signs in, keeps the choice in the page's address, and asks the replica again and again.
import { $, patch, pointerAtRest } from "./dom.js";
import { clearEvents, showEvents } from "./events.js";
import { clearGroup, showGroup, showMinimums } from "./group.js";
import { clearFull, clearRates, showFull, showRates } from "./rates.js";
import { showOutage, showRegion, showSlowness } from "./region.js";
import { showNoUsage, showUsage } from "./usage.js";
import { formatTime } from "./words.js";

const REFRESH_MS = 2000;
const USAGE_REFRESH_MS = 30000;
const RATES_PATIENCE_MS = 45000;
const SLOW_MS = 1000;
const EVENTS_SHOWN = 50;
const FULL_SHOWN = 20;
const LONGEST_PAGE = 10000;
const DEFAULT_WINDOW = "60";
const WRONG_TOKEN = "That token is not known to this region.";

class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// Only a replica's answer has the field `mark`. A gateway may send JSON of its own, with any status.
async function call(path, mark, patience = 5000) {
  // No token has other characters, and fetch() fails on some as if the network had.
  if (!/^[ -~]+$/.test(sessionStorage.token)) throw new Refusal(401, WRONG_TOKEN);
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(patience),
  });
  const body = await response.json();
  if (!response.ok) throw new Refusal(response.status, body.error.message);
  if (!(mark in body)) throw new Error("not a replica's answer");
  return body;
}

// The group and the time live in the address, so that it can be shared. They add nothing to the history.
const choice = () => ({ window: DEFAULT_WINDOW, ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) });

function record(changes) {
  const entries = Object.entries({ ...choice(), ...changes })
    .filter(([name, value]) => value && !(name === "window" && value === DEFAULT_WINDOW));
  history.replaceState(null, "", `#${new URLSearchParams(entries)}`);
  const { at = "", window } = choice();
  if (![...$("window").options].some((option) => option.value === window)) $("window").add(new Option(window));
  $("window").value = window;
  $("at").value = at;
  $("later").disabled = $("now").disabled = !at;
}

// A token that reads one group has its name at the end.
const ownGroup = () => /^tgc_[0-9a-f]{48}_(.+)$/.exec(sessionStorage.token)?.[1];

let region;  // The last overview.
let shown;   // The last answer about the chosen group.

// Returns a function that starts asking afresh. `show` gets each answer or error, and may return a longer wait.
function poller(ask, show) {
  let timer;
  let round = 0;
  return async function poll() {
    clearTimeout(timer);
    const mine = ++round;
    if (!sessionStorage.token || document.hidden) return;
    const answer = await ask().catch((error) => error);
    await pointerAtRest();
    if (mine !== round || !sessionStorage.token) return;
    if (answer?.status === 401) return signOut(WRONG_TOKEN);
    let wait;
    try {
      wait = show(answer);
    } finally {
      timer = setTimeout(poll, wait ?? REFRESH_MS);
    }
  };
}

const isDown = () => $("region").classList.contains("down");
const statesIn = (overview) => overview && [...overview.allocators, ...overview.servers].map((node) => node.state).join();

function askAboutRegion() {
  if (ownGroup()) return call("v1/events?last=0", "events");  // Which shows only that the token is good.
  const slow = setTimeout(() => region && !isDown() && showSlowness(region), SLOW_MS);
  return Promise.all([call("v1/overview", "busiest"), call("v1/status", "problems")]).finally(() => clearTimeout(slow));
}

const pollRegion = poller(askAboutRegion, (answer) => {
  const wasDown = isDown();
  const before = statesIn(region);
  $("region").hidden = $("sign-out").hidden = false;
  $("sign-in").hidden = true;
  $("region").classList.toggle("customer", Boolean(ownGroup()));
  if (ownGroup()) return region ? undefined : showOwnGroup();
  $("region").classList.toggle("down", answer instanceof Error);
  if (answer instanceof Error) {
    shown = undefined;
    clearPanels();
    return showOutage(region, answer instanceof Refusal ? answer.message : "");
  }
  region = answer[0];
  showRegion(region, answer[1], shown?.group);
  if (wasDown || !before) pollLists();
  if (!choice().group && region.busiest.length > 0) choose({ group: region.busiest[0].group, by: "name" });
  else if (wasDown || before !== statesIn(region)) pollGroup();  // A node that is back has its history.
});

function showOwnGroup() {
  region = { allocators: [], servers: [] };
  $("region").classList.remove("down");
  pollLists();
  choose({ group: ownGroup(), by: "name" });
}

const reasonOf = (error) => (error instanceof Refusal ? error.message : "This replica does not answer.");

// Each list is asked for by itself, so that a slow one holds up nothing else. It rests during an outage.
function listPoller(ask, show, clear) {
  const isWanted = () => region && !isDown();
  return poller(async () => isWanted() && ask(), (answer) => {
    if (!answer || !isWanted()) clear();
    else if (answer instanceof Error) clear(reasonOf(answer));
    else return show(answer, region);
  });
}

const askAboutRates = (query) => !ownGroup() && call(`v1/rates?${query}`, "busy_groups", RATES_PATIENCE_MS);

let showsAllFull = false;
async function askAboutFull() {
  const query = `at_cap=true&limit=${showsAllFull ? LONGEST_PAGE : FULL_SHOWN}`;
  const answer = await askAboutRates(query);
  for (let page = answer; showsAllFull && page.next; answer.groups.push(...page.groups)) {
    page = await askAboutRates(`${query}&after=${page.next}`);
  }
  return answer;
}

let eventPages = [];  // The cursor before which each older page lies.
let oldestEvent;
const askAboutEvents = () => call(`v1/events?last=${EVENTS_SHOWN + 1}&before=${eventPages.at(-1) ?? ""}`, "events");

function showEventPage({ events }) {
  const page = events.slice(-EVENTS_SHOWN);
  oldestEvent = page[0]?.cursor;
  $("older-events").disabled = events.length === page.length;
  $("newer-events").disabled = eventPages.length === 0;
  showEvents({ events: page }, region);
}

const pollEvents = listPoller(askAboutEvents, showEventPage, clearEvents);
const pollFull = listPoller(askAboutFull, (answer) => {
  showFull(answer);
  return REFRESH_MS * (1 + answer.groups.length / 500);
}, clearFull);
const listPollers = [listPoller(() => askAboutRates("sort=loss&limit=8"), showRates, clearRates), pollFull, pollEvents];
const pollLists = () => listPollers.forEach((poll) => poll());

function clearPanels() {
  clearGroup("");
  clearRates();
  clearFull();
  clearEvents();
}

const askAboutUsage = async () => shown && Promise.all([
  call(`v1/usage/${encodeURIComponent(shown.group)}?serial=${shown.serial}`, "intervals"),
  shown.plan?.over_quota && call(`v1/groups/${encodeURIComponent(shown.group)}/quota`, "used_bytes")]);

const pollUsage = poller(askAboutUsage, (answer) => {
  if (!answer || !shown) return REFRESH_MS;
  if (answer instanceof Error) return showNoUsage(reasonOf(answer));
  showUsage(...answer);
  return USAGE_REFRESH_MS;
});

const askAboutMinimums = async () => shown && call(`v1/events?last=200&group=${encodeURIComponent(shown.group)}`, "events");

const pollMinimums = poller(askAboutMinimums, (answer) => {
  if (shown) showMinimums(shown, (answer?.events ?? []).filter(({ serial }) => serial === shown.serial));
  return USAGE_REFRESH_MS;
});

async function askAboutGroup() {
  const { group, by, at, window } = choice();
  if (!group || !region) return null;
  const query = new URLSearchParams({ ...(by && { by }), ...(at && { at }), window });
  return call(`v1/explain/${encodeURIComponent(group)}?${query}`, "also_in");
}

const pollGroup = poller(askAboutGroup, (answer) => {
  const terms = () => JSON.stringify([shown?.serial, shown?.plan, shown?.in_force, shown?.minimums]);
  const before = terms();
  shown = answer instanceof Error ? undefined : answer;
  if (terms() !== before) {
    patch($("usage"));
    pollUsage();
    pollMinimums();
  }
  if (answer instanceof Error) return clearGroup("", reasonOf(answer));
  if (!answer) return clearGroup("Pick a busy group, or look one up.");
  // An age such as `6m` would mean another time to whoever opens the link.
  if (answer.at && answer.at !== choice().at) record({ at: answer.at });
  showGroup(answer, region.servers, !answer.at);
  // Every server reads the whole window for each call.
  return REFRESH_MS * Math.max(1, answer.seconds / 60) * (answer.at ? 5 : 1);
});

function choose(changes) {
  record(changes);
  shown = undefined;
  if (choice().group) clearGroup(`Looking up ${choice().group}…`);
  pollGroup();
}

function step(windows) {
  const length = 1000 * (Number(choice().window) || shown?.seconds || DEFAULT_WINDOW);
  const now = Date.parse(region?.at) || Date.now();
  const middle = (Date.parse(choice().at) || now - length / 2) + windows * length;
  choose({ at: middle + length / 2 >= now ? "" : formatTime(middle) });
}

function signOut(reason) {
  sessionStorage.removeItem("token");
  region = shown = undefined;
  eventPages = [];
  clearPanels();
  for (const id of ["source", "problems", "notices", "fleet", "busiest"]) patch($(id));
  $("sign-in-error").textContent = reason;
  $("region").hidden = $("sign-out").hidden = $("verdict").hidden = true;
  $("sign-in").hidden = false;
  $("token").focus();
}

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  $("token").value = "";
  pollRegion();
};
$("search").onsubmit = $("time").onsubmit = $("window").onchange = (event) => {
  event.preventDefault();
  const group = $("subject").value.trim();
  choose({ ...(group && { group, by: "" }), at: $("at").value.trim(), window: $("window").value });
};
$("lists").onclick = ({ target }) => {
  if (!target.dataset.subject) return;
  $("subject").value = "";
  choose({ group: target.dataset.subject, by: "name", ...(target.dataset.at && { at: target.dataset.at }) });
  $("search").scrollIntoView({ block: "nearest" });
};
$("all-full").onclick = () => {
  showsAllFull = true;
  pollFull();
};
$("older-events").onclick = $("newer-events").onclick = ({ target }) => {
  if (target.id === "newer-events") eventPages.pop();
  else if (oldestEvent !== eventPages.at(-1)) eventPages.push(oldestEvent);
  pollEvents();
};
$("earlier").onclick = () => step(-1);
$("later").onclick = () => step(1);
$("now").onclick = () => choose({ at: "" });
$("sign-out").onclick = () => signOut("");
window.onhashchange = () => {
  $("subject").value = "";
  choose({});
};
window.onresize = () => shown && showGroup(shown, region.servers, !shown.at);
document.onvisibilitychange = () => {
  pollRegion();
  pollLists();
  pollGroup();
  pollUsage();
  pollMinimums();
};

record({});
if (sessionStorage.token) pollRegion();
else signOut("");
