// Draws the outposts on an ellipse, with the links between them.

import { svg } from "./dom.js";
import { roleTone } from "./picture.js";
import { span } from "./words.js";

// Beyond this many outposts, the map shows only names, set like spokes.
const ROOMY = 8;
// Up to this width in pixels, light times and full captions would crowd the map.
const NARROW = 480;
const LINK_WORDS = { up: "no trouble known", behind: "behind", dark: "dark", gap: "planned gap", unknown: "not known" };

function layOut(count, width) {
  const roomy = count <= ROOMY;
  const height = roomy ? 400 : Math.min(width, 360 + 8 * count);
  const ry = height / 2 - (roomy ? 74 : 92), rx = roomy ? Math.min(width / 2 - 62, 250) : ry;
  const radius = roomy ? 21 : Math.max(4, Math.min(16, (2 * ry) / count));
  // With an odd count no outpost sits at the very bottom, so the figure is moved down to look centred.
  const drop = roomy && count % 2 && count > 1 ? (ry * (1 - Math.cos(Math.PI / count))) / 2 : 0;
  const places = Array.from({ length: count }, (_, i) => {
    const angle = (2 * Math.PI * i) / count - Math.PI / 2;
    const reach = count > 1 ? 1 : 0;
    return { angle, x: width / 2 + reach * rx * Math.cos(angle), y: height / 2 + drop + reach * ry * Math.sin(angle) };
  });
  return { roomy, narrow: width <= NARROW, height, radius, places };
}

// Each direction keeps to its own side, so that a pair shows as two lines.
function drawLink(link, a, b, roomy) {
  const length = Math.hypot(b.x - a.x, b.y - a.y), degrees = (Math.atan2(b.y - a.y, b.x - a.x) * 180) / Math.PI;
  return svg("g", { class: `line ${link.state}`, transform: `translate(${a.x} ${a.y}) rotate(${degrees}) translate(0 ${roomy ? 3 : 1})` },
    svg("title", {}, `${link.from} → ${link.to}: ${LINK_WORDS[link.state]}; light time ${span(link.delay)}${link.sender ? "" : " in the network file"}`),
    svg("line", { x2: length }),
    roomy && svg("path", { d: `M${length - 46} 5 l9 -5` }));
}

// A label goes as near to its link's middle as the labels in taken allow, and joins them.
function drawLightTime(link, a, b, taken) {
  const text = span(link.delay), half = 3.2 * text.length + 5;
  const places = [0.5, 0.4, 0.6, 0.3, 0.7].map((part) => ({ half, x: a.x + part * (b.x - a.x), y: a.y + part * (b.y - a.y) }));
  const at = places.find((p) => taken.every((q) => Math.abs(p.x - q.x) > half + q.half || Math.abs(p.y - q.y) > 18)) ?? places[0];
  taken.push(at);
  return svg("g", { class: "light-time", transform: `translate(${at.x} ${at.y})` },
    svg("rect", { x: -half, y: -9, width: 2 * half, height: 18, rx: 9 }),
    svg("text", { y: 4, "text-anchor": "middle" }, text));
}

function drawReplicas(outpost, radius) {
  const share = (2 * Math.PI) / outpost.roles.length, gap = 0.14;
  const point = (angle) => `${radius * Math.sin(angle)} ${-radius * Math.cos(angle)}`;
  return outpost.roles.map((role, i) => {
    const old = role !== "down" && (outpost.silent || !outpost.heard);
    return svg("path", {
      class: `arc ${old ? "old" : roleTone(role)} ${role === "leader" ? role : ""}`,
      d: `M${point(i * share + gap)} A${radius} ${radius} 0 ${share - 2 * gap > Math.PI ? 1 : 0} 1 ${point((i + 1) * share - gap)}`,
    });
  });
}

// A caption goes on the side that faces away from the links.
function drawCaption(outpost, place, { radius, narrow }, holds) {
  const lines = [["name", outpost.name], ["state", narrow || outpost.membership?.step ? outpost.brief : outpost.state]];
  if (holds) lines.push(["holds", "holds finality back"]);
  const top = Math.sin(place.angle) < 0.01 ? -radius - 1 - 14 * lines.length : radius + 25;
  return lines.map(([kind, text], i) => svg("text", { class: `${kind} halo`, y: top + 14 * i, "text-anchor": "middle" }, text));
}

function drawSpoke(outpost, place, radius) {
  const left = Math.cos(place.angle) < -0.01;
  return svg("text", {
    class: "state", x: (left ? -1 : 1) * (radius + 11), y: 4, "text-anchor": left ? "end" : "start",
    transform: `rotate(${(place.angle * 180) / Math.PI + (left ? 180 : 0)})`,
  }, outpost.name);
}

function drawOutpost(outpost, place, layout, holds) {
  const { radius, roomy } = layout;
  const glyph = outpost.alarms.length ? "!" : outpost.silent && outpost.news === "gap" ? "–" : outpost.silent ? "×" : { "": "?", warn: "!", good: "✓" }[outpost.tone];
  return svg("g", { class: `outpost ${outpost.tone}`, transform: `translate(${place.x} ${place.y})`, "data-name": outpost.name },
    svg("title", {}, `${outpost.name}: ${outpost.state}; replicas: ${outpost.roles.join(", ")}`),
    svg("circle", { class: "gap", r: radius * 1.4 }),
    holds && svg("circle", { class: "orbit", r: radius * 1.4 }),
    svg("circle", { class: "body", r: radius * 0.7 }),
    drawReplicas(outpost, radius),
    radius > 12 && svg("text", { class: "glyph", y: 5, "text-anchor": "middle" }, glyph),
    roomy ? drawCaption(outpost, place, layout, holds) : drawSpoke(outpost, place, radius));
}

export function drawMap({ outposts, links, outgoing, holder }, width) {
  const layout = layOut(outposts.length, width);
  const at = new Map(outposts.map((o, i) => [o.name, layout.places[i]]));
  // A pair is labelled with the delay that has been learned, if it has one.
  const pairs = new Map([...links, ...outgoing].map((l) => [[l.from, l.to].sort().join(), l]));
  const labels = [], label = `Map of ${outposts.length} outposts. The table of outposts has the same news.`;
  return svg("svg", { width, height: layout.height, role: "img", "aria-label": label },
    links.map((l) => drawLink(l, at.get(l.from), at.get(l.to), layout.roomy)),
    layout.roomy && !layout.narrow && [...pairs.values()].map((l) => drawLightTime(l, at.get(l.from), at.get(l.to), labels)),
    outposts.map((o) => drawOutpost(o, at.get(o.name), layout, o === holder)));
}
