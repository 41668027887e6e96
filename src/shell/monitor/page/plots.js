import { formatMillis, formatRate, formatTime, timeOfDay } from "./words.js";

const LEFT = 70, RIGHT = 8, TOP = 16, BOTTOM = 22;
const LABEL_WIDTH = 70;

function draw(parent, tag, attributes, text) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  if (text !== undefined) element.textContent = text;
  return parent.appendChild(element);
}

// An empty plot whose axis reaches `highest`, and the scales for `columns` columns. A unit is one pixel.
function frame({ name, title, width, height, highest, columns, format = formatRate }) {
  const svg = draw(new DocumentFragment(), "svg",
    { class: name, "data-key": name, viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title });
  const rough = highest / Math.floor(height / 50);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((size) => size >= rough);
  const steps = Math.floor(highest / step) + 1;
  const y = (value) => height - BOTTOM - (value / (steps * step)) * (height - TOP - BOTTOM);
  for (let index = 0; index <= steps; index++) {
    const level = y(index * step);
    draw(svg, "line", { class: "grid", x1: LEFT, x2: width - RIGHT, y1: level, y2: level });
    draw(svg, "text", { x: LEFT - 8, y: level + 4, "text-anchor": "end" }, index ? format(index * step) : "0");
  }
  const column = (width - LEFT - RIGHT) / Math.max(columns, 1);
  const x = (index) => LEFT + (index + 0.5) * column;
  const label = (index, text) => draw(svg, "text", { x: x(index), y: height - 5, "text-anchor": "middle" }, text);
  const bar = (index, value, tone, share) => {
    const size = Math.max(1, Math.min(column * share, 60 * share));
    return draw(svg, "rect", { class: `bar ${tone}`, x: x(index) - size / 2, width: size, y: y(value), height: y(0) - y(value) });
  };
  const points = (values) => values.map((value, index) => `${x(index).toFixed(1)},${y(value).toFixed(1)}`).join(" ");
  return { svg, x, y, column, label, bar, points };
}

// A frame with a column for each second, in which the seconds that lack a server's data are shaded.
function timeFrame(answer, options) {
  const plot = frame({ ...options, columns: answer.seconds });
  const { svg, x, y, column } = plot;
  const lacking = answer.each_second_lacking;
  for (let from = lacking.indexOf(true), until; from >= 0; from = lacking.indexOf(true, until)) {
    for (until = from; lacking[until]; ) until++;
    const [left, width] = [x(from) - column / 2, (until - from) * column];
    draw(svg, "rect", { class: "lacking", x: left, width: Math.max(width, 1), y: 0, height: y(0) });
    if (width > LABEL_WIDTH) draw(svg, "text", { class: "lacking-label", x: left + 4, y: 12 }, "incomplete");
  }
  const every = [1, 5, 10, 15, 30, 60, 120, 300, 600, 900].find((seconds) => seconds * column >= LABEL_WIDTH) ?? 1800;
  const first = Date.parse(answer.from) / 1000;
  for (let second = (every - (first % every)) % every; x(second) < options.width - LABEL_WIDTH / 2; second += every) {
    plot.label(second, timeOfDay(formatTime((first + second) * 1000)));
  }
  return plot;
}

// The dashed line is the cap in each second, and `cap` is the one to label.
export function plotRates(width, answer, direction, cap) {
  const [offered, forwarded, below, reallyBelow] = [direction.offered, direction.forwarded, direction.dropped_below_cap,
    direction.real_drops.dropped_below_cap].map((measure) => measure.each_second_bps);
  const caps = direction.each_second_cap;
  const highest = Math.max(1000, ...[cap, ...caps].filter(Number.isFinite), ...offered);
  const { svg, x, y, column, bar, points } = timeFrame(answer,
    { name: "rate-plot", title: "Rate against the cap", width, height: 220, highest });
  const end = x(caps.length - 1);
  draw(svg, "polygon", { class: "area forwarded", points: `${x(0)},${y(0)} ${points(forwarded)} ${end},${y(0)}` });
  // The real drops cover the foot of each bar, which leaves the would-be drops stacked on top.
  below.forEach((rate, second) => rate > reallyBelow[second] && bar(second, rate, "warn", 0.7));
  reallyBelow.forEach((rate, second) => rate > 0 && bar(second, rate, "bad", 0.7));
  draw(svg, "polyline", { class: "curve offered", points: points(offered) });
  draw(svg, "polyline", { class: "curve forwarded", points: points(forwarded) });
  const steps = caps.map((rate, second) => !Number.isFinite(rate) ? "" :
    (rate === caps[second - 1] ? "" : `M${x(second) - column / 2},${y(rate)}`) + `H${x(second) + column / 2}`);
  draw(svg, "path", { class: "cap", d: steps.join("") });
  if (Number.isFinite(cap)) {
    draw(svg, "text", { class: "cap-label", x: end, y: y(cap) - 6, "text-anchor": "end" }, `cap ${formatRate(cap)}`);
  }
  return svg;
}

export function plotDelay(width, answer, { delay }) {
  const { svg, points } = timeFrame(answer, {
    name: "delay-plot", title: "Added delay", width, height: 130, highest: Math.max(1, delay.longest_ms), format: formatMillis,
  });
  draw(svg, "polyline", { class: "curve offered", points: points(delay.each_second_longest_ms) });
  draw(svg, "polyline", { class: "curve forwarded", points: points(delay.each_second_mean_ms) });
  return svg;
}

// The mean rate in each billing interval, or the highest of those that share a column.
export function plotUsage(width, { intervals, interval_seconds: seconds }) {
  const each = Math.ceil(intervals.length / (width / 3));
  const peaks = (field) => Array.from({ length: Math.ceil(intervals.length / each) }, (_, index) =>
    Math.max(...intervals.slice(index * each, (index + 1) * each).map((interval) => (interval[field] * 8) / seconds)));
  const [ingress, egress] = [peaks("ingress_bytes"), peaks("egress_bytes")];
  const { svg, x, column, label, points } = frame({
    name: "usage-plot", title: "Usage", width, height: 150, highest: Math.max(1000, ...ingress, ...egress), columns: ingress.length,
  });
  for (let index = 0; x(index) < width - LABEL_WIDTH / 2; index += Math.ceil((1.5 * LABEL_WIDTH) / column)) {
    label(index, intervals[index * each].start.slice(5, 16).replace("T", " "));
  }
  draw(svg, "polyline", { class: "curve offered", points: points(egress) });
  draw(svg, "polyline", { class: "curve forwarded", points: points(ingress) });
  return svg;
}

// Every server of the fleet gets a column, so that a group's bars stay in place while its traffic moves.
export function plotSlices(width, carriers, fleet) {
  const highest = Math.max(1000, ...carriers.flatMap((server) => [server.slice_bps + server.pool_bps, server.last_offered_bps]));
  const { svg, column, label, bar } = frame(
    { name: "slice-plot", title: "Slices over the servers", width, height: 160, highest, columns: fleet.length });
  fleet.forEach(({ id }, index) => {
    if (index % Math.ceil(36 / column) === 0) label(index, id);
    const server = carriers.find((carrier) => carrier.id === id);
    if (!server) return;
    const tip = `${id}: slice ${formatRate(server.slice_bps)}, from the pool ${formatRate(server.pool_bps)}, ` +
      `offered ${formatRate(server.last_offered_bps)}, ${server.lease}`;
    const offered = bar(index, server.last_offered_bps, "offered", 0.9);
    offered.setAttribute("opacity", 0.4);
    const pool = bar(index, server.slice_bps + server.pool_bps, "pool", 0.55);  // The slice covers its foot.
    const slice = bar(index, server.slice_bps, server.lease === "leased" ? "slice forwarded" : "slice warn", 0.55);
    for (const shape of [offered, pool, slice]) draw(shape, "title", {}, tip);
  });
  return svg;
}
