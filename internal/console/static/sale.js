// What a holder can do about one entry: capture or release a hold, refund a payment, or pay or decline a request.
// Each is asked in a dialog, since new entries move the statement's rows while one types.

import { anyway, send, unaskedMatches } from "./attempt.js";
import { html, note, show } from "./dom.js";
import { forPayee, isClosed } from "./entry.js";
import { explain } from "./problems.js";
import { confirmation, counted, listed } from "./repeats.js";
import { amount, homeOf, parseAmount, plainAmount } from "./words.js";

/**
 * What a dialog needs of its page. changed() asks for the page to be brought up to date.
 * @typedef {{session: import("./session.js").Session, reminders: import("./pay.js").PayForm, changed: () => void}} Desk
 */

// end gives a verdict like those of attempt.js. A hold or a request ends once, however often it is sent.
// Every page works out the same keys, and passes over those that were refused before.
async function end(session, method, { id, kind, outpost, from, to }, payment) {
  const { amount_minor } = payment, isHold = kind === "hold";
  // The outpost's index stands for its name, which could make the key too long.
  const stem = isHold ? `hold${id.slice(outpost.length)}-${amount_minor ?? 0}` : `${method[0]}${session.outposts.indexOf(outpost)}${id.slice(outpost.length)}`;
  try {
    for (let n = 1; ; n++) {
      const answer = await session.call(method, { id, amount_minor, key: `console-${stem}-${n}` });
      if (answer.outcome === "accepted") return { payment, stage: "paid", id: answer.id };
      if (!answer.replayed) return { payment, stage: "refused", why: explain(answer, isHold ? from : to) };
    }
  } catch (failure) {
    return { payment, stage: "doubt", why: explain(failure) };
  }
}

// payRequest first asks about like payments, since the bill may have been paid with the form, or through another request.
async function payRequest(session, request, { stage = undefined, others }) {
  if (stage !== "doubt") {
    const payment = { from: request.to, to: request.from, amount_minor: request.requested_minor, memo: "", payee_name: "" };
    try {
      const matches = await unaskedMatches(session, { payment, others });
      if (matches) return { payment, others, stage: "duplicate", matches };
    } catch (failure) {
      return { stage: "unsent", why: explain(failure) };
    }
  }
  return end(session, "PayRequest", request, {});
}

// A dialog's button can appear under the finger that opened it. It takes no tap until there has been none for this long.
const READING_MS = 1000;

function awaitReading(dialog, button) {
  let timer;
  const wait = () => {
    clearTimeout(timer);
    timer = setTimeout(() => {
      button.inert = false;
      dialog.removeEventListener("pointerdown", wait);
    }, READING_MS);
  };
  button.inert = true;
  dialog.addEventListener("pointerdown", wait);
  wait();
}

const CAPTURE = { method: "CaptureHold", verb: "Capture", past: "Captured" };
const RELEASE = { method: "ReleaseHold", verb: "Release", past: "Released" };
const REFUND = { method: "Refund", verb: "Refund", past: "Refunded" };
const PAY = { method: "PayRequest", verb: "Pay", past: "Paid" };
const DECLINE = { method: "DeclineRequest", verb: "Decline", past: "Declined" };

const refundOf = ({ id, from, to, memo }) => ({ from: to, to: from, memo, refund_of: id });

// ask opens the dialog of one action on an entry. most is its largest amount, if it has one.
// It gives the function that sends an attempt.
/** @param {Desk} desk */
function ask({ session, reminders, changed }, action, entry, most) {
  const { method, verb, past } = action, { id } = entry;
  const input = most && html("input", { name: "amount", value: plainAmount(most), inputmode: "decimal", required: "" });
  const go = html("button", { class: "primary" }, verb), status = html("div", { role: "status" });
  /** @type {import("./attempt.js").Verdict} */
  let state = {};
  const describe = () => {
    const { stage, payment, why, matches } = state;
    switch (stage) {
      case "sending":
        return note("", "Sending…");
      case "paid":
        return note("good", input ? `${past} ${amount(payment.amount_minor)}.` : `${past}.`, `It is saved as ${state.id}.`);
      case "refused":
        return note("bad", "Refused.", why);
      case "doubt":
        return note("warn", "It is not known to be done.", `${why} Press ${verb} again, now or later: that can't do it twice.`);
      case "duplicate":
        return [
          note("warn", `You may have ${past.toLowerCase()} this already.`, counted(matches, payment)), listed(session, matches),
          confirmation("refund-again", () => payment, `${verb} it as well`, () => attempt(anyway(state))),
        ];
      default:
        return note("bad", "This attempt moved no money.", why);
    }
  };
  const enter = (next) => {
    state = next;
    go.disabled = ["sending", "duplicate", "paid"].includes(state.stage);
    // A request in doubt is only ever sent again as it was.
    if (input) input.readOnly = go.disabled || state.stage === "doubt";
    show(status, describe());
  };
  // A hold that has not ended stays among the open ones, so only a refund needs a reminder.
  const refund = async (next) => {
    const sent = next.key ? [next] : [];
    const verdict = await send(session, next, (leaving) => {
      sent.push(leaving);
      reminders.remember(leaving);
    });
    if (dialog.open) for (const settled of sent.filter(({ key }) => key !== verdict.key)) reminders.forget(settled);
    return verdict;
  };
  const attempt = async (next) => {
    enter({ stage: "sending" });
    enter(await (action === REFUND ? refund(next) : action === PAY ? payRequest(session, entry, next) : end(session, method, entry, next.payment)));
    changed();
  };
  const submit = (event) => {
    event.preventDefault();
    try {
      attempt(state.stage === "doubt" ? state : { others: [], payment: { ...(action === REFUND && refundOf(entry)), amount_minor: input && parseAmount(input.value.trim()) } });
    } catch (error) {
      enter({ stage: "unsent", why: error.message });
    }
  };
  const dialog = html("dialog", { class: "card sale", "aria-label": verb, close: () => dialog.remove() },
    html("h2", { tabindex: "-1", autofocus: "" }, `${verb} ${id}`), // so that a second Enter confirms nothing
    entry.kind === "request" && html("p", {}, `${entry.from} asks you for ${amount(entry.requested_minor)}.`, forPayee(entry).map((line) => html("div", {}, line))),
    html("form", { class: "row", autocomplete: "off", submit },
      input && html("label", {}, `Amount, up to ${amount(most)} `, input), go,
      html("button", { type: "button", class: "close", click: () => dialog.close() }, "Close")),
    status);
  document.getElementById("page").append(dialog);
  awaitReading(dialog, go);
  dialog.showModal();
  return attempt;
}

// refundAgain sends a refund that is in doubt, as it was.
/** @param {Desk} desk */
export function refundAgain(desk, { payment, key, others, shared }) {
  const { refund_of: id, from: to, to: from, memo, amount_minor } = payment;
  ask(desk, REFUND, { id, from, to, memo }, amount_minor)({ payment, key, others, shared });
}

// offer gives the buttons that go with an answer of GetPayment, for the account that has this balance.
/** @param {Desk} desk */
export function offer(desk, { entry, state = undefined, hold_state = undefined, request_state = undefined, refunded_minor = undefined }, balance) {
  const { session } = desk;
  const payee = entry.to === session.claims.sub;
  const button = (action, most) => html("button",
    { "data-do": action.method, "data-on": `${entry.id} ${most}`, click: () => ask(desk, action, entry, most) }, `${action.verb}…`);
  if (session.claims.ro) return undefined;
  if (entry.kind === "request") return request_state === "open" && payee && html("p", {}, button(PAY), " ", button(DECLINE));
  // A payee at another outpost can't capture, so its customer does.
  if (hold_state === "open") return html("p", {}, (payee || homeOf(entry.to) !== session.home) && button(CAPTURE, entry.held_minor), " ", button(RELEASE));
  const left = BigInt(entry.amount_minor) - BigInt(refunded_minor ?? entry.amount_minor);
  return left > 0n && payee && !isClosed(balance) && entry.from !== entry.to && !entry.refund_of && state !== "incoming" && !entry.unreleased && html("p", {}, button(REFUND, String(left)));
}
