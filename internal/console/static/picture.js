// Turns a replica's status into the picture that the map, plots and tables share. No DOM here.
// The replica decides how each outpost and link is heard, and which outpost holds finality back. This only words that.

import { instant, list, moment, seconds, sentence, span } from "./words.js";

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
  carried: "It can't use the history that was carried to it, so it waits for its links to bring that.",
  given_up: "It has a list of payments that another outpost lost in a disaster, which an operator must go through.",
  currency: "Its settings name no currency, or not the same one as another outpost.",
  history: "A replica is still fetching old data, which has too few copies or can't be had.",
  buildings: "It depends on one of its buildings, whose loss could lose payments or hold up its links.",
  set_aside: "One of its machines has kept old data, which may have payments that the others lack.",
  unforwarded: "It holds money in a closed account that it can't forward.",
  unclaimed: "It holds money in an account whose opening was lost in a restore.",
  contact_plan: "Its contact plan is about to end, has ended or needs loading again.",
  stalled: "Its finality has stood still for over an hour longer than light times and plans explain.",
  overload: "One of its links carries less than is paid, so its backlog grows without end.",
  vault: "Its vault is missing, out of reach, behind or damaged, so it could lose payments with its disks.",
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

const ROLE_WORDS = { candidate: "a candidate", rejoining: "waiting to copy data", learner: "copying data", fetching: "copying data" };

function outpostOf(reported, status, faults) {
  const site = status.location.outposts.find((s) => s.name === reported.name);
  const here = reported.name === status.location.outpost, age = seconds(reported.age), { news } = reported;
  const silent = !here && ["gap", "conjunction", "dark"].includes(news);
  const numbers = (site?.replicas ?? []).map((_, i) => site.numbers?.[i] ?? i + 1).filter((n) => reported.roles[n - 1] !== "removed");
  const roles = numbers.map((n) => (faults?.down.includes(`${reported.name}/${n}`) ? "down" : reported.roles[n - 1] ?? "unknown"));
  const unwell = roles.some((role) => role !== "unknown" && roleTone(role) !== "good");

  let tone = unwell || news === "late" ? "warn" : "good", state = `news ${span(age)} old`;
  if (here) state = "you are here";
  else if (news === "gap") [tone, state] = ["", "planned gap"];
  else if (news === "conjunction") [tone, state] = ["warn", reported.conjunction_of === reported.name ? "in conjunction" : "out of reach"];
  else if (news === "dark") [tone, state] = ["bad", `dark · ${reported.heard ? state : "never heard"}`];
  else if (!reported.heard) [tone, state] = ["", "no news yet"];
  const retired = reported.membership?.state === "retired";
  if (retired) [tone, state] = ["", "retired"];
  if (reported.alarms.length) tone = "bad";
  let brief = silent && news === "dark" ? "dark" : state.replace(/^news /, "");
  const change = reported.membership;
  if (change?.step) {
    const waits = change.waiting_for?.length ? `, waits for ${change.waiting_for.join(", ")}` : "";
    [state, brief] = [`${change.state}${waits} · ${state}`, change.state];
    if (tone === "good") tone = "warn";
  }
  return { ...reported, due: reported.due_at ?? reported.gap_until, age, here, silent, retired, numbers, roles, tone, state, brief };
}

function linkOf(link, status, faults) {
  const find = (links) => links?.find((l) => l.from === link.from && l.to === link.to);
  const sender = find(status.links), planned = find(status.planned_links), verdict = find(status.link_states);
  // The emulator knows of a cut a light time before anyone else can, and until then the sender takes its entries to be on their way.
  const cut = Boolean(faults?.dark.includes(`${link.from}>${link.to}`));
  const state = cut && verdict?.state !== "gap" ? "dark" : verdict?.state ?? "unknown";
  const backlog = Number((cut ? sender?.unconfirmed_entries : sender?.backlog_entries) ?? 0);
  const delay = sender ? seconds(sender.delay) : link.delay_s;
  // It is undefined if no end is known. A replica of the last release gives no state, and gives a time even to a backlog that is growing.
  const catchUp = !backlog ? 0 : sender.state && sender.catch_up && Math.max(seconds(sender.catch_up), delay);
  return { ...link, sender, cut, catchUp, delay, state, backlog, age: verdict?.as_of && instant(status.clock) - instant(verdict.as_of), missed: seconds(verdict?.missed) > 0, planned: Boolean(planned), gapUntil: planned?.gap_until };
}

// A replica forgets other outposts' statuses when it stops, but not their watermarks.
const everHeard = (o, home, genesis) => instant(home.streams.find((s) => s.name === o.name)?.watermark) > instant(genesis) + 1;

// silenceOf gives the tone, headline and text for an outpost that is not heard as it should be.
function silenceOf(o, home, genesis) {
  const due = o.due && `${moment(o.due)} UTC.`;
  switch (o.news) {
    case "gap":
      return ["", `${o.name} is in a planned gap.`, `News is due again at ${due}`];
    case "conjunction":
      return ["warn", o.conjunction_of === o.name ? `${o.name} is in a planned conjunction.` : `${o.name} is out of reach, because of the planned conjunction of ${o.conjunction_of}.`, `News is due again at ${due}`];
    case "late":
      return ["warn", `News of ${o.name} comes late.`, "A link on its way may be out."];
    default:
      if (o.here) return ["bad", `${o.name} is cut off.`, "News of every other outpost is overdue."];
      return ["bad", `${o.name} is dark.`, [
        o.heard ? `Its last news left it at ${moment(o.clock)} UTC.` : everHeard(o, home, genesis) ? "No news of it has come since this replica started." : "No news of it has ever come.",
        home.held_back_by === o.name && "Payments are still saved, but can't become final.",
        due && `By the contact plan, news is next due at ${due}`,
      ].filter(Boolean).join(" ")];
  }
}

// These sentences hold no running figures, since a screen reader reads out each change.
// One with no tone needs nobody's attention.
function troublesOf(outposts, links, home, unheard, genesis) {
  const troubles = [];
  const add = (tone, headline, text = "") => troubles.push({ tone, headline, text });
  for (const o of unheard) add(...silenceOf(o, home, genesis));
  for (const o of outposts) {
    for (const a of o.alarms) add("bad", `Alarm at ${o.name}: ${a.kind.replace("_", " ")}.`, a.detail ? sentence(a.detail) : ALARMS[a.kind]);
    const { state, step, waiting_for: awaited } = o.membership ?? {};
    if (o.retired) add("warn", `${o.name} has retired.`, "It takes no payments, and gets no more news. Its accounts and history can still be read.");
    if (step) add("", `${o.name} is ${state}.`, sentence(step) + (awaited?.length ? ` It waits for ${list(awaited)}.` : ""));
    o.roles.forEach((role, i) => {
      if (role !== "unknown" && roleTone(role) !== "good") add("warn", `${o.name}/${o.numbers[i]} is ${ROLE_WORDS[role] ?? role}.`);
    });
  }
  const silent = new Set(outposts.filter((o) => o.silent).map((o) => o.name));
  const addLinks = (tone, headline, which, more = "") => {
    const some = links.filter(which);
    if (some.length) add(tone, headline, `${list(some.map((l) => `${l.from} → ${l.to}`))}.${more}`);
  };
  addLinks("bad", "A planned contact has not come:", (l) => l.missed, " That may be an earlier contact. It shows until word of a later one arrives.");
  addLinks("warn", "Cut in the emulator:", (l) => l.cut);
  addLinks("warn", "Nothing is heard to get through:", (l) => l.state === "dark" && !l.cut && !l.missed && !silent.has(l.from) && !silent.has(l.to));
  addLinks("warn", "Behind:", (l) => l.state === "behind" && !l.planned);
  addLinks("", "Behind, in a planned contact:", (l) => l.state === "behind" && l.planned);
  addLinks("", "Not known to get through:", (l) => l.state === "unknown" && l.sender && !l.missed && !silent.has(l.to));
  return ["bad", "warn", ""].flatMap((tone) => troubles.filter((t) => t.tone === tone));
}

// blame says what holds finality back here, and whether that is trouble.
function blame(holder, home) {
  if (!holder) return {};
  const stopped = holder.here && home.alarms.map((a) => STOPPED[a.kind]).find(Boolean);
  const by = (why, tone) => ({ text: `held back by ${holder.name}${why ? `, ${why}` : ""}`, tone });
  if (stopped) return by(stopped, "bad");
  if (home.alarms.some((a) => a.kind === "awaiting_restore")) return { text: "waiting for another outpost's restore", tone: "bad" };
  if (holder.news === "gap") return by("which is in a planned gap");
  if (holder.news === "conjunction") return by(holder.conjunction_of === holder.name ? "which is in conjunction" : "which is out of reach", "warn");
  if (holder.news === "dark") return holder.here ? { text: `${home.name} is cut off from the others`, tone: "bad" } : by("which is dark", "bad");
  return home.streams.some((s) => s.name === holder.name && s.behind) ? by("whose backlog is still arriving", "warn") : by();
}

// faults is what the emulator itself reports, or undefined.
export function pictureOf(status, chart, faults) {
  // A retired outpost and the members no longer hear each other.
  const all = status.outposts.map((reported) => outpostOf(reported, status, faults)), home = all.find((o) => o.here);
  const outposts = all.filter((o) => o.here || !(o.retired || home.retired));
  const named = new Map(outposts.map((o) => [o.name, o]));
  // The chart has the links as the replica's file had them. The status has any that a join or a move has changed since.
  const stated = (l) => chart.links.find((c) => c.from === l.from && c.to === l.to) ?? { from: l.from, to: l.to, delay_s: seconds(l.delay) };
  const current = status.link_states?.length ? status.link_states.map(stated) : chart.links;
  const links = current.filter((l) => named.has(l.from) && named.has(l.to)).map((link) => linkOf(link, status, faults));
  const holder = home.retired ? undefined : named.get(home.held_back_by), now = instant(status.clock);
  // A cause that lies with this outpost stands for the silence of all the others.
  const unheard = home.news === "current" ? outposts.filter((o) => o.news !== "current") : [home];
  return {
    status, outposts, links, home, now, unheard, holder,
    outgoing: links.filter((l) => l.sender),
    blame: blame(holder, home),
    lag: home.frontier && !home.retired ? Math.max(0, now - instant(home.frontier)) : undefined,
    troubles: troublesOf(outposts, links, home, unheard, status.location.genesis),
  };
}
