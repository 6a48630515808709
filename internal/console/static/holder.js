// An account holder's page: balance, incoming money, statement and the payment form.

import { Account, outdated, readAt } from "./account.js";
import { byId, foreign, html, note, refresh, show, template } from "./dom.js";
import { FOR_YOU, forPayee, isClosed, link, money, orLater, progress, title, whenSpendable, whyUnspendable } from "./entry.js";
import { showOverview } from "./overview.js";
import { PayForm } from "./pay.js";
import { poll, warnIfOld } from "./poll.js";
import { readRequests, requestsCard } from "./requests.js";
import { offer } from "./sale.js";
import { date, instant, list } from "./words.js";

// Each costs a call every time that the page is brought up to date.
const SHOWN_INCOMING = 5;
// The list grows by this many when the holder asks for more, up to what one call gives.
const MORE_INCOMING = 50, MOST_INCOMING = 10000;
const SHOWN_ARRIVALS = 5;
// A page of holds can be short, so several are read.
const SHOWN_HOLDS = 20, HOLD_PAGES = 3;
// The most that are added up, since every row that is read counts against the token's share.
const SUMMED_INCOMING = 200;
// Holders hear of a planned conjunction this many seconds ahead, which covers the last monthly payday before it.
const BLACKOUT_NOTICE = 31 * 86400;
// Holders are many, so their pages ask less often than an operator's.
export const HOLDER_POLL_MS = 2000;

// readIncoming gives the next payments that have reached the outpost and can't be spent yet, and the sum of all such.
// Only the first few have their estimates.
async function readIncoming(session, b, shown) {
  // Pending credits from the same outpost are available already, unless they wait for their dates.
  const least = BigInt(b.final_minor) + BigInt(b.pending_in_minor) - BigInt(b.pending_out_minor) - BigInt(b.available_minor) - BigInt(b.held_minor ?? 0);
  // Money that has cleared ahead is available before it is pending, so the balance then doesn't give the sum.
  const ahead = Boolean(b.cleared_through || b.spent_ahead_minor);
  if (!ahead && least <= 0n) return { payments: [], sum: 0n, atLeast: false };
  const limit = Math.max(shown, ahead ? SUMMED_INCOMING : 0);
  const { entries } = await session.call("GetStatement", { account: b.account, incoming: true, unreleased: true, limit });
  const listed = entries.reduce((sum, e) => sum + BigInt(e.amount_minor), 0n);
  const payments = await Promise.all(entries.slice(0, shown).map((entry, i) => (i < SHOWN_INCOMING ? session.call("GetPayment", { id: entry.id, unreleased: true }) : { entry })));
  return { payments, sum: listed > least ? listed : least, atLeast: ahead && entries.length === limit && "at least " };
}

// Money that can be spent as it arrives is never incoming, and the statement has it by its date, behind all that was paid here since.
async function readArrivals(session, balance) {
  const { entries } = await session.call("GetStatement", { account: balance.account, arrivals: true, limit: SHOWN_ARRIVALS });
  return { entries, ...readAt(balance) };
}

// readHolds gives the open holds that expire first, since the statement has them behind all that was paid since.
async function readHolds(session, balance) {
  const holds = [];
  let page;
  for (let calls = 0; calls < HOLD_PAGES && holds.length < SHOWN_HOLDS && page !== ""; calls++) {
    const got = await session.call("ListHolds", { account: balance.account, limit: SHOWN_HOLDS - holds.length, page });
    holds.push(...got.holds);
    page = got.next_page ?? "";
  }
  return { holds, more: page !== "", ...readAt(balance) };
}

function holdsCard({ holds, more }, account) {
  return holds.length > 0 && [
    html("h3", {}, "Open holds"),
    html("ul", {},
      holds.map((e) => html("li", {}, title(e, account, (other) => other), " ", link(e.id), html("div", { class: "soft" }, `Expires ${date(e.expires_at)} UTC`))),
      more && html("li", {}, "The statement has any that expire later.")),
  ];
}

const payer = (entry) => [html("b", {}, money(entry.amount_minor)), ` from ${entry.from}`, forPayee(entry).map((part, i) => [i ? " · " : ": ", part])];

function arrivalsCard({ entries }) {
  return entries.length > 0 && [
    html("h3", {}, "Latest arrivals"),
    html("ul", {}, entries.map((e) => html("li", {}, payer(e), html("div", { class: "soft" }, `Sent ${date(e.accepted_at)} UTC${orLater(e)}`, e.release_at && `, for ${date(e.release_at)} UTC`)))),
  ];
}

function balanceCard(balance, incoming) {
  const { atLeast } = incoming, sum = incoming.sum - BigInt(balance.dated_in_minor ?? 0);
  return [
    html("h2", {}, foreign(balance.name), " ", html("span", { class: "soft" }, balance.account)),
    html("p", { class: `available ${balance.available_minor.length > 8 ? "long" : ""}` }, money(balance.available_minor)),
    html("p", { class: "soft" }, whyUnspendable(balance) ? "in the account" : "available to spend now", sum > 0n && [", with ", atLeast, money(String(sum)), " more on its way"]),
    BigInt(balance.cleared_ahead_minor ?? 0) > 0n && html("p", { class: "soft" }, money(balance.cleared_ahead_minor), " of it is not final yet.",
      balance.cleared_through && " Its details may not be in the statement."),
    BigInt(balance.dated_in_minor ?? 0) > 0n && html("p", { class: "soft" }, money(balance.dated_in_minor), " more has been paid for a later date."),
    BigInt(balance.held_minor ?? 0) > 0n && html("p", { class: "soft" }, money(balance.held_minor), " more is on hold. The statement says for whom."),
    balance.per_day_minor && html("p", { class: "soft" }, "Your limit is ", money(balance.per_day_minor), " a day, and you have used ", money(balance.paid_today_minor), " since midnight UTC."),
    balance.forward_to && note("warn", "This account is closed.", `Its money goes to ${balance.forward_to}.`),
    balance.forward_lost && note("warn", "This account is closed.", "Its money stays here until your bank or an operator names an account for it."),
    balance.frozen && !isClosed(balance) && note("bad", "This account is frozen.", "It can receive money, but can't pay until an operator unfreezes it."),
  ];
}

function incomingCard(balance, { payments, sum, atLeast }, status, showMore) {
  const estimate = (found) => {
    const onTime = instant(found.expected_spendable_at) - instant(found.entry.release_at) < 60;
    if (!found.state || onTime) return undefined;
    if (found.entry.unreleased) return whenSpendable(found, found.expected_spendable_at, FOR_YOU, status);
    return found.state === "incoming" ? whenSpendable(found, found.expected_spendable_at ?? found.expected_final_at, FOR_YOU, status) : "You can spend it now.";
  };
  const when = (found) => [found.entry.release_at && `It is due ${date(found.entry.release_at)} UTC. `, whyUnspendable(balance) || estimate(found), " ", link(found.entry.id)];
  if (!payments.length) return html("p", { class: "soft" }, "None is known to be on its way. Money from another outpost shows once word of it has arrived.");
  const rest = payments.reduce((left, { entry }) => left - BigInt(entry.amount_minor), sum);
  return html("ul", {},
    payments.map((found) => html("li", { "data-key": found.entry.id }, payer(found.entry), html("div", { class: "soft" }, when(found)))),
    rest > 0n && html("li", { "data-key": "rest" }, "And ", atLeast, html("b", {}, money(String(rest))), " more, in later payments. ",
      showMore && html("button", { class: "link more", click: showMore }, "Show more")));
}

// delays says what trouble in the network means for a holder's money.
function delays({ unheard, home }) {
  if (home.retired) return note("warn", `${home.name} has closed for good.`, "No money can be paid to or from its accounts.");
  const here = `That doesn't hold up payments within ${home.name}.`, any = "Money between any two outposts may have to wait.";
  const until = (o) => (o.news === "dark" ? "" : ` until ${date(o.due)} UTC, as planned`);
  if (unheard.includes(home)) return note("warn", `${home.name} is out of contact with the other outposts${until(home)}.`, `${here} Money to or from anywhere else has to wait.`);
  const dark = unheard.filter((o) => o.news === "dark").map((o) => o.name);
  return [
    dark.length && note("warn", `${list(dark)} ${dark.length > 1 ? "are" : "is"} out of contact.`, `${here} ${any}`),
    unheard.filter((o) => o.silent && o.news !== "dark").map((o) =>
      note("warn", `${o.name} is out of contact${until(o)}.`, home.held_back_by === o.name ? `${here} ${any}` : "Money to or from there has to wait.")),
  ];
}

// plannedBlackouts tells of the planned conjunctions that are to come, so that holders can pay ahead of them.
// One that has begun is told of here for the light time that its silence takes to arrive, and then by delays.
function plannedBlackouts({ outposts, unheard, home, now }) {
  return outposts.flatMap((o) => (o.plans ?? []).map(({ start, end }) => {
    const waits = `Money to or from ${o.here ? "any other outpost" : "there"}`, usual = "Payments within an outpost go on as usual.";
    if (instant(end) <= now || instant(start) - now >= BLACKOUT_NOTICE) return undefined;
    if (instant(start) > now) return note("", `${o.name} will be out of contact from ${date(start)} to ${date(end)} UTC.`, `${waits} will wait until that is over, so send it a few hours before. ${usual}`);
    const told = unheard.includes(home) || (unheard.includes(o) && o.silent);
    return !told && note("warn", `${o.name} is out of contact until ${date(end)} UTC, as planned.`, `${waits} has to wait. ${usual}`);
  }));
}

// holderPage builds the page, and gives the function that shows it a picture of the network.
export function holderPage(session) {
  const name = session.claims.sub;
  show(byId("page"), template("holder-page"));
  byId("console").append(template("dashboard"));
  document.title = `${name} · Meridian`;

  const style = { named: (other) => other, mark: (entry) => progress(entry, name, session.lastStatus), offer: (found, balance) => offer({ session, reminders: form, changed }, found, balance) };
  const account = new Account(session, name, byId("statement"), style, () => readNow());
  let arrivals = { entries: [] }, holds = { holds: [], more: false }, requests = { requests: [], more: false }, shownIncoming = SHOWN_INCOMING;
  const showMore = () => {
    shownIncoming = Math.min(shownIncoming + MORE_INCOMING, MOST_INCOMING);
    readNow();
  };
  const changed = () => {
    holds = { holds: [], more: false }; // a release leaves the payee's balance as it was
    requests = { requests: [], more: false };
    readNow();
  };
  const read = async () => {
    const balance = await account.update(), incoming = await readIncoming(session, balance, shownIncoming);
    if (outdated(arrivals, balance)) arrivals = await readArrivals(session, balance);
    if (outdated(holds, balance)) holds = await readHolds(session, balance);
    if (outdated(requests, balance)) requests = await readRequests(session, balance);
    if (session.ended.aborted) return;
    byId("holder").classList.toggle("closed", isClosed(balance));
    refresh(byId("balance"), balanceCard(balance, incoming));
    refresh(byId("incoming"), incomingCard(balance, incoming, session.lastStatus, shownIncoming < MOST_INCOMING && showMore));
    refresh(byId("holds"), holdsCard(holds, name));
    refresh(byId("requests"), requestsCard(requests, name, (request) => style.offer(request, balance)));
    byId("requests").hidden = !requests.requests.length;
    refresh(byId("arrivals"), arrivalsCard(arrivals));
  };
  const report = warnIfOld(byId("account-problem"), byId("holder"), "old", "These figures may be out of date.", "Your account can't be shown.");
  const readNow = poll(session, read, report, { every: HOLDER_POLL_MS });
  const form = new PayForm(session, readNow);
  byId("holder").addEventListener("click", ({ target }) => {
    if (!target.dataset.lookUp) return;
    account.goTo(target.dataset.lookUp);
  });

  let latest;
  const network = byId("network"), drawNetwork = () => network.open && showOverview(latest);
  network.addEventListener("toggle", drawNetwork);
  return (picture) => {
    latest = picture;
    refresh(byId("delays"), delays(picture), plannedBlackouts(picture));
    drawNetwork();
  };
}
