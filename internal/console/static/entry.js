// Describes one entry: what it was, how far it has come, and when its money can be spent.

import { facts, foreign, html, tag } from "./dom.js";
import { amount, count, date, homeOf, instant, list, moment, sentence, span, upTo } from "./words.js";

const KINDS = { open: "Account opened", deposit: "Deposit", withdrawal: "Withdrawal", freeze: "Account frozen", unfreeze: "Account unfrozen", rename: "Name changed", release: "Dated payments released", cover: "In place of a lost payment" };

export const money = (minor) => html("span", { class: "amount" }, amount(minor));

export const paymentWords = ({ amount_minor, from, to }) => `${amount(amount_minor)} from ${from} to ${to}`;

// orLater follows the date of an entry whose outpost had no clock that it could trust.
export const orLater = (entry) => (entry.date_in_doubt ? " or later" : "");

// link is an account or an id, which the staff's page can look up.
export const link = (what) => what && html("button", { class: "link", "data-look-up": what }, what);

// title says what an entry was, to the holder of account. named(other) shows another account.
export function title(entry, account, named) {
  const own = entry.from === account, other = own ? ["for ", named(entry.to)] : ["from ", named(entry.from)];
  if (entry.kind === "hold") return [`Hold of ${amount(entry.held_minor)} `, other];
  if (entry.kind === "void") return [`Hold of ${amount(entry.held_minor)} `, other, " ended unpaid"];
  if (entry.kind === "request") return [`Request for ${amount(entry.requested_minor)} `, own ? ["to ", named(entry.to)] : other];
  if (entry.kind === "decline") return own ? ["Declined a request from ", named(entry.to)] : ["Request declined by ", named(entry.from)];
  if (entry.kind === "close") return own ? ["Account closed into ", named(entry.to)] : [named(entry.from), " closed into this account"];
  if (entry.kind === "limit") return entry.per_day_minor ? `Daily limit set to ${amount(entry.per_day_minor)}` : "Daily limit";
  if (entry.return_reason) return own ? ["Returned to ", named(entry.to)] : ["Returned by the bank of ", named(entry.from)];
  if (entry.refund_of) return own ? ["Refund to ", named(entry.to)] : ["Refund ", other];
  if (entry.kind !== "payment") return KINDS[entry.kind] ?? entry.kind;
  if (entry.from === entry.to) return `${amount(entry.amount_minor)} to this same account`;
  return entry.from === account ? ["To ", named(entry.to)] : ["From ", named(entry.from)];
}

// change is what an entry did to an account's balance.
export function change(entry, account) {
  if (entry.amount_minor === "0" || entry.from === entry.to) return "–";
  const credit = entry.to === account || entry.kind === "open";
  return html("span", { class: `amount ${credit ? "credit" : ""}` }, (credit ? "+" : "−") + amount(entry.amount_minor));
}

// asItStands moves an entry that was read some time ago on to the state that it has by now.
export function asItStands(entry, balance, status) {
  const here = status.outposts.find((o) => o.name === status.location.outpost);
  if (upTo(entry.stamp, here.final_through)) return { ...entry, state: "final" };
  return entry.state === "incoming" && !entry.release_at && upTo(entry.stamp, balance.cleared_through) ? { ...entry, state: "spendable" } : entry;
}

// progress tags a payment whose payee is not known to be able to spend it. A payment that is final
// here counts as final at the payee's home only once that outpost has announced so.
export function progress(entry, account, status) {
  if (entry.kind !== "payment" || entry.state === "spendable") return undefined;
  if (entry.unreleased || instant(entry.release_at) > instant(status.clock)) return tag("warn", `due ${date(entry.release_at)} UTC`);
  const there = status.outposts.find((o) => o.name === homeOf(entry.to));
  if (there.name !== status.location.outpost && !entry.release_at && upTo(entry.stamp, there.cleared_through)) return undefined;
  if (entry.state !== "final") return tag("warn", entry.to === account ? "can't be spent yet" : "on its way");
  return there.name !== status.location.outpost && !upTo(entry.stamp, there.final_through) && tag("", "arrival not confirmed yet");
}

// With one of these alarms an outpost makes nothing final until people have acted.
const REPAIRS = ["fork", "recovering", "awaiting_restore", "upgrade_needed"];

// A page knows whether its holder's account is frozen, and not whether any other is. So it says of a payee only that money reaches them.
export const FOR_YOU = { will: "You should be able to spend it", when: "you can spend it", has: "you can spend it" };
const FOR_PAYEE = { will: "It should reach the payee's account", when: "it will reach the payee's account", has: "it has reached the payee's account" };

// whenSpendable words one of the estimates in an answer of GetPayment, which has no time if that is not known.
export function whenSpendable({ entry, silent, clock }, time, words, status) {
  const here = status.outposts.find((o) => o.name === status.location.outpost), there = status.outposts.find((o) => o.name === homeOf(entry.to));
  if (time) {
    const left = instant(time) - instant(clock);
    if (left < 0) return `${words.will} by now. Word from ${there.name} is on its way.`;
    return `${words.will} ${left < 60 ? "shortly" : `in about ${span(left)}, around ${date(time)} UTC`}.`;
  }
  const unknown = `It is not known when ${words.when}, since`;
  if (silent.length) return `${unknown} ${list(silent)} ${silent.length > 1 ? "are" : "is"} out of contact.`;
  if (there.alarms.some((a) => REPAIRS.includes(a.kind))) return `${unknown} ${there.name} is waiting for repairs.`;
  return there === here ? `${unknown} word from another outpost is late.` : `${there.name} has not yet confirmed that ${words.has}.`;
}

// outlook says when a payment reaches its payee's account, as far as this outpost can tell.
export function outlook(found, status) {
  const { entry, state } = found, reached = sentence(FOR_PAYEE.has), by = (time) => whenSpendable(found, time, FOR_PAYEE, status);
  if (entry.kind !== "payment") return "";
  if (entry.release_at && (entry.unreleased || found.expected_spendable_at)) return by(found.expected_spendable_at);
  if (found.final_at_payee || found.cleared_at_payee) return reached;
  if (homeOf(entry.to) !== status.location.outpost) return by(found.expected_spendable_at ?? found.expected_final_at_payee);
  return state === "incoming" ? by(found.expected_spendable_at ?? found.expected_final_at) : reached;
}

export const isClosed = (balance) => Boolean(balance.forward_to || balance.forward_lost);

// whyUnspendable gives the reason, if an account's holder can't spend what it is paid.
export function whyUnspendable({ forward_to, forward_lost, frozen }) {
  if (forward_lost) return "The account is closed, so its money can't be spent.";
  if (forward_to) return `The account is closed, so its money goes on to ${forward_to}.`;
  return frozen && "It can't be spent while the account is frozen.";
}

const REQUEST_STATES = { void: "void, since an account is closed", unconfirmed: "past its time, though an answer may be on its way" };

const MISSING = { pending: "on their way", lost: "lost", elsewhere: "kept at the payer's and the payee's outposts" };

// forPayee lists what an entry's payer wrote, for a line of a list. Each text is set apart, so that none can pass for the page's own words.
export const forPayee = (entry) => [
  entry.kind !== "open" && entry.memo && foreign(entry.memo),
  entry.end_to_end_id && [html("span", { class: "soft" }, "Reference "), foreign(entry.end_to_end_id)],
  entry.remittance && foreign(entry.remittance),
  MISSING[entry.details] && html("span", { class: "soft" }, `The payer's references are ${MISSING[entry.details]}.`),
].filter(Boolean);

// details shows an answer of GetPayment. balance is that of the account whose statement has it, if any.
export function details(found, status, named, balance) {
  const { entry, state } = found, here = status.outposts.find((o) => o.name === status.location.outpost);
  const unknowable = state !== "final" && here.membership?.state === "retired";
  const next = (entry.kind === "payment" && entry.to === balance?.account && whyUnspendable(balance)) || outlook(found, status);
  return [
    html("p", {}, unknowable ? `It was saved, but ${here.name} has closed for good and won't learn the outcome. Look it up at another outpost.`
      : [state === "final" ? "It is final, and in the history for good. " : "It is saved, and not yet final. ", next]),
    facts([
      ["From", named(entry.from)],
      ["To", named(entry.to)],
      ["Amount", entry.kind !== "decline" && money(entry.kind === "hold" ? entry.held_minor : entry.requested_minor ?? entry.amount_minor)],
      ["The request is", found.request_state && [REQUEST_STATES[found.request_state] ?? found.request_state, found.ended_by && [", as ", named(found.ended_by)]]],
      ["Answers the request", named(entry.request)],
      ["The hold is", entry.kind === "hold" && [found.hold_state || "not known to have ended", found.ended_by && [", as ", named(found.ended_by)]]],
      ["Expires", ["hold", "request"].includes(entry.kind) && !found.ended_by && `${moment(entry.expires_at)} UTC`],
      ["Ends the hold", named(entry.hold)],
      [entry.return_reason ? "Return of" : "Refund of", named(entry.refund_of)],
      ["The bank's reason", entry.return_reason],
      ["Refunded so far", BigInt(found.refunded_minor ?? 0) > 0n && money(found.refunded_minor)],
      ["Accepted", `${moment(entry.accepted_at)} UTC${orLater(entry)}`],
      ["Due", entry.release_at && `${moment(entry.release_at)} UTC`],
      ["In the account by", entry.spendable_by && `${moment(new Date(Math.ceil(instant(entry.spendable_by)) * 1000).toISOString())} UTC`],
      ["Position", entry.position !== "0" && count(entry.position)],
      ["Should be final here", state !== "final" && !unknowable && (found.expected_final_at ? `${moment(found.expected_final_at)} UTC` : "not known")],
      ["Memo", entry.memo && foreign(entry.memo)],
      ["Reference", entry.end_to_end_id && foreign(entry.end_to_end_id)],
      ["Message", entry.remittance && foreign(entry.remittance)],
      ["UETR", entry.uetr && html("code", {}, entry.uetr)],
      ["The payer's references are", MISSING[entry.details]],
    ]),
  ];
}
