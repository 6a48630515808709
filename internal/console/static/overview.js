// Shows the picture of the network: figures, map, troubles, plots and tables.

import { byId, html, note, refresh, table, tag } from "./dom.js";
import { drawMap } from "./map.js";
import { roleTone } from "./picture.js";
import { Plot, roundCount, roundSeconds } from "./plot.js";
import { bytes, compact, count, instant, moment, percent, seconds, span } from "./words.js";

let backlog, finality;

export function forgetPlots() {
  backlog = new Plot("Backlog of each link over time. The table of links has the present values.", compact, roundCount);
  finality = new Plot("Finality's delay over time. The legend has the present value.", span, roundSeconds);
}
forgetPlots();

export function record({ now, outgoing, lag, home }) {
  backlog.add(now, new Map(outgoing.map((l) => [l.to, l.backlog])));
  finality.add(now, new Map(lag === undefined ? [] : [[home.name, lag]]));
}

const figure = (title, value, detail, tone = "") =>
  html("div", { class: tone }, html("dt", {}, title), html("dd", {}, html("b", {}, value), html("small", {}, detail)));

function catchUpFigure({ outgoing, links }) {
  const title = "Time to catch up";
  if (!outgoing.length) return figure(title, "–", links.length ? "only a leader knows, and none is answering" : "there are no links");
  const timeFor = (l) => l.catchUp ?? Number.MAX_VALUE;
  const [worst] = outgoing.filter((l) => l.state !== "up" && (l.state !== "gap" || l.backlog)).sort((a, b) => timeFor(b) - timeFor(a));
  const inbound = links.find((l) => l.state === "behind" && l.to === outgoing[0].from);
  const tone = (l) => (l.state === "dark" || l.missed || (l.state === "behind" && !l.planned) ? "warn" : "");
  if (inbound && !worst?.backlog) return figure(title, "Behind", `on entries from ${inbound.from}`, tone(inbound));
  if (!worst) return figure(title, "Keeping up", "no link from here is known to be behind");
  if (!worst.backlog) return figure(title, "No backlog", `${worst.to} lacks no entry that is held here`, tone(worst));
  if (worst.sender.shortfall) return figure(title, "Never", `at this load: the link to ${worst.to} needs to carry ${percent(worst.sender.shortfall)} more`, "bad");
  if (worst.catchUp === undefined) return figure(title, "Not known", `for the link to ${worst.to}, which may have too little room beside new payments`, "warn");
  const when = worst.gapUntil ? ", from the start of its next contact" : { dark: ", once it is back", unknown: ", if it is up" }[worst.state] ?? "";
  return figure(title, span(worst.catchUp), `for the link to ${worst.to}${when}`, tone(worst));
}

function figures(picture) {
  const { home, blame, lag } = picture;
  return [
    home.final_hash
      ? figure("Final position", count(home.final_position), `hash ${home.final_hash.slice(0, 16)}`)
      : figure("Final position", "–", "this replica is starting"),
    figure("Finality is behind by", lag === undefined ? "–" : span(lag), blame.text, blame.tone),
    figure("Pending entries", count(home.pending), "saved here, and not yet final"),
    catchUpFigure(picture),
  ];
}

const ifHeard = (cell) => (o) => (o.heard ? cell(o) : "–");
const days = (n) => (n > 999 ? "999+ d" : `${Math.floor(n)} d`);

function condition(o) {
  if (o.alarms.length) return o.alarms.map((a) => tag("bad", `alarm: ${a.kind.replace("_", " ")}`));
  if (o.silent || o.retired || !o.heard || o.membership?.step) return tag(o.tone, o.brief);
  return tag(o.tone, o.news === "late" ? "late" : o.tone === "good" ? "well" : "weakened");
}

// clearedAhead is by how much advices have taken an outpost's credits beyond its history.
function clearedAhead(o) {
  const ahead = instant(o.cleared_through) - instant(o.frontier);
  return ahead > 0 ? [span(ahead), " ", html("small", {}, `to ${moment(o.cleared_through)}`)] : "–";
}

const OUTPOST_COLUMNS = [
  { title: "Outpost", cell: (o) => html("b", {}, o.name) },
  { title: "State", cell: condition },
  { title: "Age of news", cell: ifHeard((o) => (o.here ? "live" : [span(o.age), " ", o.light_time && html("small", {}, `light ${span(seconds(o.light_time))}`)])) },
  { title: "Replicas", cell: (o) => o.roles.map((role, i) => tag(role === "unknown" || (o.silent && role !== "down") ? "" : roleTone(role), `${o.numbers[i]} ${role}`)) },
  { title: "Final position", kind: "number", cell: ifHeard((o) => count(o.final_position)) },
  { title: "Pending", kind: "number", cell: ifHeard((o) => count(o.pending)) },
  { title: "Held back by", cell: ifHeard((o) => o.held_back_by) },
  { title: "Credits ahead", cell: clearedAhead },
  { title: "Disk left", kind: "number", cell: ifHeard((o) => (o.disk_days === undefined ? "steady" : days(o.disk_days))) },
  { title: "Vault lag", kind: "number", cell: (o) => (o.vault_lag ? span(seconds(o.vault_lag)) : "–") },
  { title: "Certificates", kind: "number", cell: (o) => (o.certificates_expire_at ? days((instant(o.certificates_expire_at) - Date.now() / 1000) / 86400) : "–") },
];

const LINK_TAGS = { up: ["good", "up"], behind: ["warn", "behind"], dark: ["bad", "dark"], gap: ["", "planned gap"], unknown: ["", "not known"] };

const LINK_COLUMNS = [
  { title: "To", cell: (l) => html("b", {}, l.to) },
  { title: "State", cell: (l) => [tag(...LINK_TAGS[l.state]), l.missed && tag("bad", "contact missed"), l.gapUntil && html("small", {}, ` next contact starts ${moment(l.gapUntil)} UTC`)] },
  { title: "Backlog", kind: "number", cell: (l) => count(l.backlog) },
  { title: "Size", kind: "number", cell: (l) => (l.backlog > l.sender.backlog_entries ? "–" : bytes(l.sender.backlog_bytes)) },
  { title: "Use", kind: "number", cell: (l) => percent(l.sender.use) },
  { title: "Loss", kind: "number", cell: (l) => percent(l.sender.loss) },
  { title: "To catch up", kind: "number", cell: (l) => (l.catchUp === undefined ? (l.sender.shortfall ? "never" : "not known") : l.catchUp ? span(l.catchUp) : "–") },
  { title: "As of", kind: "number", cell: (l) => (l.age === undefined ? "–" : `${span(l.age)} ago`) },
];

const describeAdvice = (a) => html("p", {}, html("small", {}, `Advising ${a.to} of its credits up to ${moment(a.through)} UTC, in ${bytes(a.bytes)}.`));

const ifReached = (cell) => (r) => (r.role === "unreachable" ? "–" : cell(r));

const REPLICA_COLUMNS = [
  { title: "Replica", cell: (r) => [html("b", {}, String(r.number)), " ", html("small", {}, r.api)] },
  { title: "Role", kind: "prose", cell: (r) => [tag(roleTone(r.role), r.role), r.why] },
  { title: "Version", kind: "prose", cell: ifReached((r) => r.version) },
  { title: "Memory", kind: "number", cell: ifReached((r) => bytes(r.rss_bytes)) },
  { title: "Disk free", kind: "number", cell: ifReached((r) => bytes(r.disk_free_bytes)) },
];

const LOSS_TAGS = { survives: ["good", "payments go on"], takeover: ["good", "payments go on after a takeover"], stops: ["warn", "payments stop"], loses: ["bad", "payments may be lost"] };

const BUILDING_COLUMNS = [
  { title: "Building", cell: (b) => html("b", {}, b.name) },
  { title: "Replicas", cell: (b) => b.replicas.join(", ") },
  { title: "If it is lost now", cell: (b) => tag(...(LOSS_TAGS[b.if_lost] ?? ["", b.if_lost])) },
];

function drawInto(id, draw) {
  refresh(byId(id), draw(byId(id).clientWidth));
}

export function showOverview(picture) {
  const { status, home, troubles, outgoing, lag, blame } = picture;
  refresh(byId("figures"), figures(picture));
  refresh(byId("attention"),
    !troubles.some((t) => t.tone) && html("li", {}, note("good", "Nothing.", "No alarm, dark link or missing replica is known here.")),
    troubles.map((t) => html("li", {}, note(t.tone, t.headline, t.text))));
  const { scrollHeight, clientHeight } = byId("attention");
  refresh(byId("attention-count"), troubles.length > 1 && `${troubles.length} items${scrollHeight > clientHeight ? ": scroll for the rest" : ""}`);
  drawInto("map", (width) => drawMap(picture, width));
  drawInto("backlog-plot", (width) => backlog.draw(width, (to) => {
    const link = outgoing.find((l) => l.to === to);
    return link ? `${to}: ${compact(link.backlog)}` : to;
  }));
  drawInto("finality-plot", (width) => finality.draw(width, () =>
    (lag === undefined ? home.name : `${span(lag)}: ${blame.text}`)));
  refresh(byId("outposts"), table(OUTPOST_COLUMNS, picture.outposts));
  refresh(byId("links"), [
    outgoing.length ? table(LINK_COLUMNS, outgoing) : html("small", {}, "No figures. Only a leader has them."),
    ...(home.advices ?? []).map(describeAdvice),
  ]);
  refresh(byId("replicas"), [table(REPLICA_COLUMNS, status.replicas), status.buildings?.length > 0 && table(BUILDING_COLUMNS, status.buildings)]);
}
