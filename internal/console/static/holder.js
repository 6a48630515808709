// An account holder's page: balance, incoming money, statement and the payment form.

import { Account } from "./account.js";
import { byId, foreign, html, note, refresh, show, template } from "./dom.js";
import { money, progress, whenSpendable } from "./entry.js";
import { showOverview } from "./overview.js";
import { PayForm } from "./pay.js";
import { poll, warnIfOld } from "./poll.js";
import { date, list } from "./words.js";

// Each costs a call every time that the page is brought up to date.
const SHOWN_INCOMING = 5;
// Holders are many, so their pages ask less often than an operator's.
export const HOLDER_POLL_MS = 2000;

// awaited is the money that has reached the outpost and can't be spent yet. Pending credits from
// the same outpost are available already. While money has cleared ahead of its entries, it may be more.
const awaited = (b) => BigInt(b.final_minor) + BigInt(b.pending_in_minor) - BigInt(b.pending_out_minor) - BigInt(b.available_minor);

function balanceCard(balance) {
  const soon = awaited(balance);
  return [
    html("h2", {}, foreign(balance.name), " ", html("span", { class: "soft" }, balance.account)),
    html("p", { class: `available ${balance.available_minor.length > 8 ? "long" : ""}` }, money(balance.available_minor)),
    html("p", { class: "soft" }, balance.frozen ? "in the account" : "available to spend now", soon > 0n && [", with ", money(String(soon)), " more on its way"]),
    BigInt(balance.cleared_ahead_minor ?? 0) > 0n && html("p", { class: "soft" }, money(balance.cleared_ahead_minor), " of it has cleared ahead of its details, which may not be in the statement yet."),
    balance.frozen && note("bad", "This account is frozen.", "It can receive money, but can't pay until an operator unfreezes it."),
  ];
}

function incomingCard(balance, payments, status) {
  const when = (found) => {
    if (balance.frozen) return "It can't be spent while the account is frozen.";
    return found.state === "incoming" ? whenSpendable(found, found.expected_spendable_at ?? found.expected_final_at, "You", status) : "You can spend it now.";
  };
  const rest = payments.reduce((sum, { entry }) => sum - BigInt(entry.amount_minor), awaited(balance));
  if (!payments.length && rest <= 0n) return html("p", { class: "soft" }, "None is known here. Money from another outpost shows once word of it has arrived.");
  return html("ul", {},
    payments.map((found) => html("li", {},
      html("b", {}, money(found.entry.amount_minor)), ` from ${found.entry.from}`, found.entry.memo && [": ", foreign(found.entry.memo)],
      html("div", { class: "soft" }, when(found)))),
    rest > 0n && html("li", {}, html("b", {}, money(String(rest))), payments.length ? " more," : "", " in payments that the statement marks as not spendable yet."));
}

// delays says what trouble in the network means for a holder's money.
function delays({ outposts, home, cutOff }) {
  const here = `That doesn't hold up payments within ${home.name}.`;
  if (cutOff) {
    const until = home.plan ? ` until ${date(home.plan.end)} UTC, as planned` : "";
    return note("warn", `${home.name} is out of contact with the other outposts${until}.`, `${here} Money to or from anywhere else has to wait.`);
  }
  const dark = outposts.filter((o) => o.silent && !o.plan).map((o) => o.name);
  return [
    dark.length && note("warn", `${list(dark)} ${dark.length > 1 ? "are" : "is"} out of contact.`, `${here} Money between any two outposts may have to wait.`),
    outposts.filter((o) => o.silent && o.plan).map((o) =>
      note("warn", `${o.name} is out of contact until ${date(o.plan.end)} UTC, as planned.`, "Money to or from there has to wait.")),
  ];
}

// holderPage builds the page, and gives the function that shows it a picture of the network.
export function holderPage(session) {
  const name = session.claims.sub;
  show(byId("page"), template("holder-page"));
  byId("console").append(template("dashboard"));
  document.title = `${name} · Meridian`;

  const style = { named: (other) => other, mark: (entry) => progress(entry, name, session.lastStatus) };
  const account = new Account(session, name, byId("statement"), style, () => readNow());
  const read = async () => {
    const { balance, entries } = await account.update();
    const incoming = entries.filter((e) => e.state === "incoming").slice(-SHOWN_INCOMING).reverse();
    const payments = await Promise.all(incoming.map(({ id }) => session.call("GetPayment", { id })));
    if (session.ended.aborted) return;
    refresh(byId("balance"), balanceCard(balance));
    refresh(byId("incoming"), incomingCard(balance, payments, session.lastStatus));
  };
  const report = warnIfOld(byId("account-problem"), byId("holder"), "old", "These figures may be out of date.", "Your account can't be shown.");
  const readNow = poll(read, report, session.ended, HOLDER_POLL_MS);
  new PayForm(session, readNow);
  byId("paid").addEventListener("click", ({ target }) => {
    if (!target.dataset.lookUp) return;
    account.toggle(target.dataset.lookUp);
    byId("statement").scrollIntoView();
  });

  let latest;
  const network = byId("network"), drawNetwork = () => network.open && showOverview(latest);
  network.addEventListener("toggle", drawNetwork);
  return (picture) => {
    latest = picture;
    refresh(byId("delays"), delays(picture));
    drawNetwork();
  };
}
