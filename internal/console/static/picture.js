// Turns a replica's status into the picture that the map, plots and tables share. No DOM here.

import { instant, list, moment, seconds, sentence, span } from "./words.js";

// An outpost is dark once its announcement is five minutes overdue, as in the API's estimates. The
// margin is at least three wall seconds, since a fast mission clock doesn't make a failover any
// quicker.
const margin = (speed) => Math.max(300, 3 * speed);

// A link is behind if its backlog needs more mission seconds than this, beyond the light time.
const BEHIND = 30;

// A contact has been missed after this many booked mission seconds of silence, as in deploy/alerts.yml.
const MISSED = 900;

const ALARMS = {
  fork: "It has seen two versions of one stream.",
  clock: "A clock is far off.",
  disk: "A disk is nearly full.",
  no_majority: "It has no majority, and takes no payments.",
  certificates: "Its certificates expire soon.",
  recovering: "It is recovering its stream from the other outposts.",
  awaiting_restore: "It is waiting for a restored outpost to finish recovering.",
  diverged: "Its replicas disagree, so it takes no payments.",
  upgrade_needed: "It has been sent data that only a newer release can read.",
  covered: "It has covered credits that were lost in a restore, and that debt is not settled.",
  unclaimed: "It holds money in an account whose opening was lost in a restore.",
  contact_plan: "Its contact plan is about to end, has ended or needs loading again.",
  receiver: "Its receiver is down, so other outposts send straight to its leader.",
  slow_replica: "One of its machines is stuck, slow or out of touch, so another leads if it can.",
};

// Why an outpost with one of these alarms holds its own finality back.
const STOPPED = {
  no_majority: "which has no majority",
  recovering: "which is recovering",
  fork: "which has seen a fork",
  diverged: "whose replicas disagree",
  upgrade_needed: "which needs an upgrade",
};

export const roleTone = (role) => ({ leader: "good", follower: "good", unreachable: "bad", down: "bad" })[role] ?? "warn";

const planInForce = (reported, now) => reported.plans.find((p) => instant(p.start) <= now && now < instant(p.until));

function outpostOf(reported, status, chart, faults) {
  const site = status.location.outposts.find((s) => s.name === reported.name);
  const light = chart.light_s[reported.name], age = seconds(reported.age), now = instant(status.clock);
  const home = status.outposts.find((o) => o.name === status.location.outpost), here = reported === home;
  const overdue = seconds(reported.overdue) > margin(status.location.speed);
  const silent = !here && (overdue || Boolean(reported.gap_until));
  const roles = site.replicas.map((_, i) => (faults?.down.includes(`${reported.name}/${i + 1}`) ? "down" : reported.roles[i] ?? "unknown"));
  // This outpost's own conjunction explains everyone's silence.
  const conjunction = planInForce(reported, now) ?? planInForce(home, now);
  const gap = reported.gap_until && !overdue ? { end: reported.gap_until, gap: true } : undefined;
  const plan = conjunction ?? gap;
  const unwell = roles.some((role) => role !== "unknown" && roleTone(role) !== "good");

  let tone = unwell ? "warn" : "good", state = here ? "you are here" : `news ${span(age)} old`;
  if (plan?.gap) [tone, state] = ["", "planned gap"];
  else if (!reported.heard) [tone, state] = silent ? ["bad", "dark · never heard"] : ["", "no news yet"];
  else if (silent && plan) [tone, state] = ["warn", "in conjunction"];
  else if (silent) [tone, state] = ["bad", `dark · news ${span(age)} old`];
  if (reported.alarms.length) tone = "bad";
  const brief = tone === "bad" && silent ? "dark" : state.replace(/^news /, "");
  return { ...reported, light, age, here, silent, roles, plan, tone, state, brief };
}

function linkOf(link, status, named, faults) {
  const sender = status.links.find((l) => l.from === link.from && l.to === link.to);
  const from = named.get(link.from), to = named.get(link.to);
  const cut = Boolean(faults?.dark.includes(`${link.from}>${link.to}`));
  const catchUp = seconds(sender?.catch_up);
  const lagging = to.streams.some((s) => s.name === link.from && s.behind);
  const planned = status.planned_links.find((l) => l.from === link.from && l.to === link.to);
  const missed = seconds(planned?.missed) > Math.max(MISSED, margin(status.location.speed));
  const unheard = (o) => o.silent && !o.plan?.gap;
  let state = "up";
  if (missed) state = "dark";
  else if (planned?.gap_until) state = "gap";
  // Outposts relay announcements, so if a silent one could reach any that we hear, we would hear it too.
  else if (cut || (unheard(from) && to.heard && !to.silent)) state = "dark";
  // A fresh link counts as dark until the first round trip, which is not worth reporting.
  else if (sender?.dark) state = to.heard || to.silent ? "dark" : "unknown";
  else if (catchUp - link.delay_s > BEHIND || (lagging && !from.silent && !to.silent)) state = "behind";
  else if (!sender && [from, to].some((o) => o.silent || !o.heard)) state = "unknown";
  // For a light time after a link is cut, the sender still believes that its entries are on their way.
  const backlog = Math.max(Number(sender?.backlog_entries ?? 0), state === "dark" || state === "gap" ? Number(sender?.unconfirmed_entries ?? 0) : 0);
  return { ...link, sender, cut, catchUp, state, backlog, missed, gapUntil: planned?.gap_until };
}

// These sentences hold no running figures, since a screen reader reads out each change.
function troublesOf(outposts, links, home, cutOff, faults) {
  const troubles = [];
  const add = (tone, headline, text = "") => troubles.push({ tone, headline, text });
  const planned = (name, plan) => (plan.gap
    ? add("", `${name} is in a planned gap.`, `The next contact is due at ${moment(plan.end)} UTC.`)
    : add("warn", `${name} is in a planned conjunction`, `until ${moment(plan.end)} UTC.`));
  if (cutOff && home.plan) planned(home.name, home.plan);
  else if (cutOff) add("bad", `${home.name} is cut off.`, "News of every other outpost is overdue.");
  for (const o of outposts) {
    for (const a of o.alarms) add("bad", `Alarm at ${o.name}: ${a.kind.replace("_", " ")}.`, a.detail ? sentence(a.detail) : ALARMS[a.kind]);
    if (o.silent && !cutOff && o.plan) {
      planned(o.name, o.plan);
    } else if (o.silent && !cutOff) {
      const effect = home.held_back_by === o.name ? " Payments are still saved, but can't become final." : "";
      const next = o.gap_until ? ` The next contact is due at ${moment(o.gap_until)} UTC.` : "";
      add("bad", `${o.name} is dark.`, (o.heard ? `Its last news left it at ${moment(o.clock)} UTC.` : "No news of it has ever come.") + effect + next);
    }
    o.roles.forEach((role, i) => {
      if (role !== "unknown" && roleTone(role) !== "good") add("warn", `${o.name}/${i + 1} is ${role === "candidate" || role === "learner" ? "a " : ""}${role}.`);
    });
  }
  const silent = new Set(outposts.filter((o) => o.silent).map((o) => o.name));
  const named = (some) => list(some.map((l) => `${l.from} → ${l.to}`));
  const unexplained = links.filter((l) => l.state === "dark" && !l.missed && !silent.has(l.from) && !silent.has(l.to));
  const cut = unexplained.filter((l) => l.cut), dark = unexplained.filter((l) => !l.cut);
  const behind = links.filter((l) => l.state === "behind");
  const missed = links.filter((l) => l.missed);
  if (missed.length) add("bad", "A planned contact has not come:", `${named(missed)}.`);
  if (faults && cut.length) add("warn", "Cut in the emulator:", `${named(cut)}.`);
  if (dark.length) add("warn", "Nothing is heard to get through:", `${named(dark)}.`);
  if (behind.length) add("warn", "Catching up:", `${named(behind)}.`);
  return troubles.sort((a, b) => (b.tone === "bad") - (a.tone === "bad"));
}

// blame says what holds finality back here, and whether that is trouble.
function blame(holder, home, cutOff) {
  if (!holder) return {};
  const stopped = holder.here && home.alarms.map((a) => STOPPED[a.kind]).find(Boolean);
  const by = (why, tone) => ({ text: `held back by ${holder.name}${why ? `, ${why}` : ""}`, tone });
  if (stopped) return by(stopped, "bad");
  if (home.alarms.some((a) => a.kind === "awaiting_restore")) return { text: "waiting for another outpost's restore", tone: "bad" };
  if (cutOff && home.plan?.gap) return { text: `${home.name} is in a planned gap` };
  if (cutOff) return { text: `${home.name} is cut off from the others`, tone: home.plan ? "warn" : "bad" };
  if (holder.silent && holder.plan?.gap) return by("which is in a planned gap");
  if (holder.silent) return holder.plan ? by("which is in conjunction", "warn") : by("which is dark", "bad");
  return home.streams.some((s) => s.name === holder.name && s.behind) ? by("whose backlog is still arriving", "warn") : by();
}

// faults is what the emulator itself reports, or undefined.
export function pictureOf(status, chart, faults) {
  const outposts = status.outposts.map((reported) => outpostOf(reported, status, chart, faults));
  const named = new Map(outposts.map((o) => [o.name, o]));
  const links = chart.links.map((link) => linkOf(link, status, named, faults));
  const home = named.get(status.location.outpost), now = instant(status.clock);
  // With only one other outpost there is no telling which of the two is at fault.
  const cutOff = (outposts.length > 2 || Boolean(home.plan && outposts.length > 1)) && outposts.every((o) => o.here || o.silent);
  // An outpost that hears no other is in a gap itself, until the first of them is due.
  const others = outposts.filter((o) => !o.here);
  if (cutOff && others.every((o) => o.plan?.gap)) home.plan ??= others.map((o) => o.plan).sort((a, b) => instant(a.end) - instant(b.end))[0];
  const holder = named.get(home.held_back_by);
  return {
    status, outposts, links, home, now, cutOff,
    outgoing: links.filter((l) => l.sender),
    holder: cutOff ? home : holder,
    blame: blame(holder, home, cutOff),
    lag: home.frontier ? Math.max(0, now - instant(home.frontier)) : undefined,
    troubles: troublesOf(outposts, links, home, cutOff, faults),
  };
}
