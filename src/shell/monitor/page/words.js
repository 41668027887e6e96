export function formatRate(bitsPerSecond) {
  if (typeof bitsPerSecond === "string") return bitsPerSecond;
  const units = ["bps", "kbps", "Mbps", "Gbps", "Tbps", "Pbps"];
  let unit = 0;
  for (; bitsPerSecond >= 999.5 && unit + 1 < units.length; unit++) bitsPerSecond /= 1000;
  return `${Number(bitsPerSecond.toPrecision(3))} ${units[unit]}`;
}

export const formatMillis = (millis) => `${Number(millis.toFixed(millis < 10 ? 1 : 0))} ms`;
export const formatTime = (millis) => new Date(millis).toISOString().replace(/\.\d+/, "");
export const timeOfDay = (time) => time.slice(11, 19);
export const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
export const names = (nodes) => nodes.map((node) => node.id).join(" ");
