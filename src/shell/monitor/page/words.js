function toThreeFigures(number, unit) {
  const prefixes = ["", "k", "M", "G", "T", "P"];
  let index = 0;
  for (; number >= 999.5 && index + 1 < prefixes.length; index++) number /= 1000;
  return `${Number(number.toPrecision(3))} ${prefixes[index]}${unit}`;
}

// A cap may be a word, such as `unlimited`.
export const formatRate = (rate) => (typeof rate === "string" ? rate : toThreeFigures(rate, "bps"));
// A sum over `servers` is only a lower bound if one that may be running was not counted. A silent one may be
// cut off, and forward by the outage policy or an override.
const isPartial = (servers) => servers.some((server) => !server.counted && server.state !== "stopped");
export const formatSum = (rate, servers) => (!isPartial(servers) ? formatRate(rate) : rate ? `≥ ${formatRate(rate)}` : "unknown");
export const formatBytes = (bytes) => toThreeFigures(bytes, "B");
export const formatPercent = (part) => (part > 0 && part < 0.001 ? "<0.1%" : `${Number((100 * part).toFixed(part < 0.1 ? 1 : 0))}%`);
export const formatMillis = (millis) => `${Number(millis.toFixed(millis < 10 ? 1 : 0))} ms`;
export const formatTime = (millis) => new Date(millis).toISOString().replace(/\.\d+/, "");
export const timeOfDay = (time) => time.slice(11, 19);
export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
export const names = (nodes) => nodes.map((node) => node.id).join(" ");

const CUSTOMERS_CAUSES = {
  over_cap: "over its cap", over_ceiling: "over a ceiling", other_cap: "the other end's cap", blocked: "blocked",
};
export const causeInWords = (cause) => CUSTOMERS_CAUSES[cause] ?? `provider: ${cause.replaceAll("_", " ")}`;
