// An account holder's page: balance, incoming money, statement and the payment form.

import { Account, outdated, readAt } from "./account.js";
import { byId, foreign, html, note, refresh, show, template } from "./dom.js";
import { link, money, orLater, progress, title, whenSpendable, whyUnspendable } from "./entry.js";
import { showOverview } from "./overview.js";
import { PayForm } from "./pay.js";
import { poll, warnIfOld } from "./poll.js";
import { offer } from "./sale.js";
import { date, instant, list } from "./words.js";

// Each costs a call every time that the page is brought up to date.
const SHOWN_INCOMING = 5;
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
async function readIncoming(session, b) {
  // Pending credits from the same outpost are available already, unless they wait for their dates.
  const least = BigInt(b.final_minor) + BigInt(b.pending_in_minor) - BigInt(b.pending_out_minor) - BigInt(b.available_minor) - BigInt(b.held_minor ?? 0);
  // Money that has cleared ahead is available before it is pending, so the balance then doesn't give the sum.
  const ahead = Boolean(b.cleared_through || b.spent_ahead_minor);
  if (!ahead && least <= 0n) return { payments: [], sum: 0n, atLeast: false };
  const { entries } = await session.call("GetStatement", { account: b.account, incoming: true, unreleased: true, limit: ahead ? SUMMED_INCOMING : SHOWN_INCOMING });
  const listed = entries.reduce((sum, e) => sum + BigInt(e.amount_minor), 0n);
  const payments = await Promise.all(entries.slice(0, SHOWN_INCOMING).map(({ id }) => session.call("GetPayment", { id, unreleased: true })));
  return { payments, sum: listed > least ? listed : least, atLeast: entries.length === SUMMED_INCOMING && "at least " };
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

const payer = (entry) => [html("b", {}, money(entry.amount_minor)), ` from ${entry.from}`, entry.memo && [": ", foreign(entry.memo)]];

function arrivalsCard({ entries }) {
  return entries.length > 0 && [
    html("h3", {}, "Latest arrivals from other outposts"),
    html("ul", {}, entries.map((e) => html("li", {}, payer(e), html("div", { class: "soft" }, `Sent ${date(e.accepted_at)} UTC${orLater(e)}`)))),
  ];
}

function balanceCard(balance, incoming) {
  const { atLeast } = incoming, sum = incoming.sum - BigInt(balance.dated_in_minor ?? 0);
  return [
    html("h2", {}, foreign(balance.name), " ", html("span", { class: "soft" }, balance.account)),
    html("p", { class: `available ${balance.available_minor.length > 8 ? "long" : ""}` }, money(balance.available_minor)),
    html("p", { class: "soft" }, balance.frozen ? "in the account" : "available to spend now", sum > 0n && [", with ", atLeast, money(String(sum)), " more on its way"]),
    BigInt(balance.cleared_ahead_minor ?? 0) > 0n && html("p", { class: "soft" }, money(balance.cleared_ahead_minor), " of it is not final yet.",
      balance.cleared_through && " Its details may not be in the statement."),
    BigInt(balance.dated_in_minor ?? 0) > 0n && html("p", { class: "soft" }, money(balance.dated_in_minor), " more has been paid for a later date."),
    BigInt(balance.held_minor ?? 0) > 0n && html("p", { class: "soft" }, money(balance.held_minor), " more is on hold. The statement says for whom."),
    balance.per_day_minor && html("p", { class: "soft" }, "You can pay ", money(balance.per_day_minor), " a day, and have used ", money(balance.paid_today_minor), " since midnight UTC."),
    balance.forward_to && note("warn", "This account is closed.", `Its money goes to ${balance.forward_to}.`),
    balance.forward_lost && note("warn", "This account is closed.", "Its money stays here until your bank or an operator names an account for it."),
    balance.frozen && !balance.forward_to && !balance.forward_lost && note("bad", "This account is frozen.", "It can receive money, but can't pay until an operator unfreezes it."),
  ];
}

function incomingCard(balance, { payments, sum, atLeast }, status) {
  const when = (found) => whyUnspendable(balance)
    || (found.entry.unreleased && `It is due ${date(found.entry.release_at)} UTC. ${whenSpendable(found, found.expected_spendable_at, "You", status)}`)
    || (found.state === "incoming" ? whenSpendable(found, found.expected_spendable_at ?? found.expected_final_at, "You", status) : "You can spend it now.");
  if (!payments.length) return html("p", { class: "soft" }, "None is known to be on its way. Money from another outpost shows once word of it has arrived.");
  const rest = payments.reduce((left, { entry }) => left - BigInt(entry.amount_minor), sum);
  return html("ul", {},
    payments.map((found) => html("li", {}, payer(found.entry), html("div", { class: "soft" }, when(found)))),
    rest > 0n && html("li", {}, "And ", atLeast, html("b", {}, money(String(rest))), " more, in later payments."));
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

// comingBlackouts tells of the planned conjunctions that have not begun, so that holders can pay ahead of them.
function comingBlackouts({ outposts, now }) {
  const coming = (plan) => instant(plan.start) > now && instant(plan.start) - now < BLACKOUT_NOTICE;
  return outposts.flatMap((o) => (o.plans ?? []).filter(coming).map((plan) => note("",
    `${o.name} will be out of contact from ${date(plan.start)} to ${date(plan.end)} UTC.`,
    `Money to or from ${o.here ? "any other outpost" : "there"} will wait until that is over, so send it a few hours before. Payments within an outpost go on as usual.`)));
}

// holderPage builds the page, and gives the function that shows it a picture of the network.
export function holderPage(session) {
  const name = session.claims.sub;
  show(byId("page"), template("holder-page"));
  byId("console").append(template("dashboard"));
  document.title = `${name} · Meridian`;

  const style = { named: (other) => other, mark: (entry) => progress(entry, name, session.lastStatus), offer: (found) => offer(session, found, changed) };
  const account = new Account(session, name, byId("statement"), style, () => readNow());
  let arrivals = { entries: [] }, holds = { holds: [], more: false };
  const changed = () => {
    holds = { holds: [], more: false }; // a release leaves the payee's balance as it was
    readNow();
  };
  const read = async () => {
    const balance = await account.update(), incoming = await readIncoming(session, balance);
    if (outdated(arrivals, balance)) arrivals = await readArrivals(session, balance);
    if (outdated(holds, balance)) holds = await readHolds(session, balance);
    if (session.ended.aborted) return;
    refresh(byId("balance"), balanceCard(balance, incoming));
    refresh(byId("incoming"), incomingCard(balance, incoming, session.lastStatus));
    refresh(byId("holds"), holdsCard(holds, name));
    refresh(byId("arrivals"), arrivalsCard(arrivals));
  };
  const report = warnIfOld(byId("account-problem"), byId("holder"), "old", "These figures may be out of date.", "Your account can't be shown.");
  const readNow = poll(session, read, report, { every: HOLDER_POLL_MS });
  new PayForm(session, readNow);
  byId("holder").addEventListener("click", ({ target }) => {
    if (!target.dataset.lookUp) return;
    account.open(target.dataset.lookUp);
    byId("statement").scrollIntoView();
  });

  let latest;
  const network = byId("network"), drawNetwork = () => network.open && showOverview(latest);
  network.addEventListener("toggle", drawNetwork);
  return (picture) => {
    latest = picture;
    refresh(byId("delays"), delays(picture), comingBlackouts(picture));
    drawNetwork();
  };
}
