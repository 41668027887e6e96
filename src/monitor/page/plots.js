const LEFT = 70, RIGHT = 8, TOP = 16, BOTTOM = 22;

export function formatRate(bitsPerSecond) {
  const units = ["bps", "kbps", "Mbps", "Gbps", "Tbps", "Pbps"];
  let unit = 0;
  for (; bitsPerSecond >= 999.5 && unit + 1 < units.length; unit++) bitsPerSecond /= 1000;
  return `${Number(bitsPerSecond.toPrecision(3))} ${units[unit]}`;
}

function draw(parent, tag, attributes, text) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  if (text !== undefined) element.textContent = text;
  return parent.appendChild(element);
}

// Clears the plot, draws a rate axis that reaches `highest`, and returns the scales for `columns` columns.
function frame(svg, highest, columns) {
  svg.replaceChildren();
  const { width, height } = svg.viewBox.baseVal;
  const rough = Math.max(highest, 1000) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((size) => size >= rough);
  const steps = Math.floor(highest / step) + 1;
  const y = (rate) => height - BOTTOM - (rate / (steps * step)) * (height - TOP - BOTTOM);
  for (let index = 0; index <= steps; index++) {
    const level = y(index * step);
    draw(svg, "line", { class: "grid", x1: LEFT, x2: width - RIGHT, y1: level, y2: level });
    draw(svg, "text", { x: LEFT - 8, y: level + 4, "text-anchor": "end" }, index ? formatRate(index * step) : "0");
  }
  const column = (width - LEFT - RIGHT) / Math.max(columns, 1);
  const x = (index) => LEFT + (index + 0.5) * column;
  const label = (index, text) => draw(svg, "text", { x: x(index), y: height - 5, "text-anchor": "middle" }, text);
  const bar = (index, rate, tone, share) => {
    const size = Math.min(column * share, 60 * share);
    return draw(svg, "rect", { class: `bar ${tone}`, x: x(index) - size / 2, width: size, y: y(rate), height: y(0) - y(rate) });
  };
  return { x, y, label, bar };
}

export function plotRates(svg, answer, direction) {
  const [offered, forwarded, below] = ["offered", "forwarded", "dropped_below_cap"].map(
    (name) => direction[name].each_second_bps);
  const caps = direction.each_second_cap;
  const { x, y, label, bar } = frame(svg, Math.max(direction.cap, ...caps, ...offered), caps.length);
  if (caps.length === 0) return;

  const points = (rates) => rates.map((rate, second) => `${x(second)},${y(rate)}`).join(" ");
  draw(svg, "polygon", { class: "area forwarded", points: `${x(0)},${y(0)} ${points(forwarded)} ${x(caps.length - 1)},${y(0)}` });
  below.forEach((rate, second) => rate > 0 && bar(second, rate, "bad", 0.7));
  draw(svg, "polyline", { class: "curve offered", points: points(offered) });
  draw(svg, "polyline", { class: "curve forwarded", points: points(forwarded) });
  draw(svg, "polyline", { class: "cap", points: points(caps) });
  draw(svg, "text", { class: "cap-label", x: x(0) + 4, y: y(caps[0]) - 6 }, `cap ${formatRate(caps[0])}`);
  caps.slice(0, -2).forEach((_, second) => {
    const time = new Date(Date.parse(answer.from) + second * 1000);
    if (time.getUTCSeconds() % 10 === 0) label(second, time.toISOString().slice(11, 19));
  });
}

// Every server of the fleet gets a column, so that a group's bars stay in place while its traffic moves.
export function plotSlices(svg, answer, direction, fleet) {
  const lastSecond = Date.parse(answer.until) - 1000;
  const carriers = new Map(direction.servers
    .filter((server) => Date.parse(server.last_traffic_at) === lastSecond)
    .map((server) => [server.id, server]));
  const highest = Math.max(0, ...[...carriers.values()].flatMap((server) => [server.slice_bps, server.last_offered_bps]));
  const { label, bar } = frame(svg, highest || direction.cap, fleet.length);
  fleet.forEach(({ id }, index) => {
    if (index % Math.ceil(fleet.length / 16) === 0) label(index, id);
    const server = carriers.get(id);
    if (!server) return;
    const tip = `${id}: slice ${formatRate(server.slice_bps)}, offered ${formatRate(server.last_offered_bps)}, ${server.lease}`;
    const offered = bar(index, server.last_offered_bps, "offered", 0.9);
    offered.setAttribute("opacity", 0.4);
    const slice = bar(index, server.slice_bps, server.lease === "leased" ? "slice forwarded" : "slice warn", 0.55);
    for (const shape of [offered, slice]) draw(shape, "title", {}, tip);
  });
}
