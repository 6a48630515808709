// Line plots over mission time, of samples that the page has collected itself.

import { html, svg } from "./dom.js";

const MAX_SAMPLES = 900;
const HEIGHT = 138, LEFT = 72, RIGHT = 8, TOP = 8, BOTTOM = 20;
const HUES = 6;

// Each gives a round distance between grid lines, at least as large as its argument.
export const roundCount = (least) => [1, 2, 5, 10].map((n) => n * 10 ** Math.floor(Math.log10(least))).find((n) => n >= least);
export const roundSeconds = (least) =>
  [1, 5, 15, 30, 60, 120, 300, 600, 900, 1200, 1800, 3600, 7200, 10800, 21600, 43200].find((s) => s >= least) ??
  86400 * roundCount(Math.max(1, least / 86400));

export class Plot {
  #samples = [];

  constructor(label, format, round) {
    this.label = label;
    this.format = format;
    this.round = round;
  }

  // values maps each series' name to its value. One that is missing leaves a gap in the line.
  add(time, values) {
    // After a failover the clock is another replica's, and may be a little behind.
    if (time <= this.#samples.at(-1)?.time) return;
    this.#samples.push({ time, values });
    if (this.#samples.length > MAX_SAMPLES) this.#samples.shift();
  }

  // describe(name) gives a series' words in the legend.
  draw(room, describe) {
    const samples = this.#samples, width = Math.max(room, LEFT + RIGHT + 1);
    const names = [...new Set(samples.flatMap((s) => [...s.values.keys()]))];
    const highest = Math.max(1, ...samples.map((s) => Math.max(...s.values.values())));
    const step = this.round(Math.max(1, highest / 3)), lines = Math.ceil(highest / step);
    const end = samples.at(-1).time, start = Math.min(samples[0].time, end - 60);
    const x = (time) => (LEFT + ((time - start) / (end - start)) * (width - LEFT - RIGHT)).toFixed(1);
    const y = (value) => (HEIGHT - BOTTOM - (value / (step * lines)) * (HEIGHT - TOP - BOTTOM)).toFixed(1);

    const grid = Array.from({ length: lines + 1 }, (_, i) => [
      svg("line", { class: "grid", x1: LEFT, x2: width - RIGHT, y1: y(i * step), y2: y(i * step) }),
      svg("text", { x: LEFT - 6, y: y(i * step), dy: 4, "text-anchor": "end" }, i ? this.format(i * step) : "0"),
    ]);
    return [
      svg("svg", { width, height: HEIGHT, role: "img", "aria-label": this.label },
        grid, timeAxis(start, end, width, x),
        names.map((name, i) => svg("g", { class: `series hue-${i % HUES}` }, runsOf(samples, name).map((run) => drawRun(run, x, y))))),
      html("ul", { class: "legend" }, names.map((name, i) => html("li", {}, html("i", { class: `hue-${i % HUES}` }), describe(name)))),
    ];
  }
}

function timeAxis(start, end, width, x) {
  const step = roundSeconds(Math.max(60, ((end - start) * 90) / width)), labels = [];
  for (let time = Math.ceil(start / step) * step; time <= end && x(time) < width - 16; time += step) {
    const text = new Date(time * 1000).toISOString();
    labels.push(svg("text", { x: x(time), y: HEIGHT - 4, "text-anchor": "middle" }, step < 86400 ? text.slice(11, 16) : text.slice(5, 10)));
  }
  return labels;
}

function runsOf(samples, name) {
  const runs = [[]];
  for (const { time, values } of samples) {
    if (values.has(name)) runs.at(-1).push({ time, value: values.get(name) });
    else runs.push([]);
  }
  return runs.filter((run) => run.length);
}

function drawRun(run, x, y) {
  const d = `M${run.map((p) => `${x(p.time)} ${y(p.value)}`).join("L")}`, last = run.at(-1);
  return [
    svg("path", { class: "area", d: `${d}V${y(0)}H${x(run[0].time)}Z` }),
    svg("path", { d }),
    svg("circle", { cx: x(last.time), cy: y(last.value), r: 3 }),
  ];
}
