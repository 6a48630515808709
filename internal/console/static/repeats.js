// The parts of the question that is asked before a payment or a refund that may repeat another.

import { foreign, html } from "./dom.js";
import { orLater } from "./entry.js";
import { amount, date, instant, parseAmount, plainAmount, span } from "./words.js";

const SHOWN_MATCHES = 3;

const ago = (seconds) => seconds < 60 ? "under a minute ago" : `${span(seconds)} ago`;

export const counted = (matches, { amount_minor, to }) => `The account has ${matches.length > 1 ? `${matches.length} payments` : "a payment"} of ${amount(amount_minor)} to ${to}.`;

export const listed = (session, matches) => html("ul", { class: "matches" }, matches.slice(0, SHOWN_MATCHES).map((e) => html("li", {},
  html("b", {}, `${date(e.accepted_at)} UTC`), orLater(e) || `, ${ago(session.now - instant(e.accepted_at))}`, ". ",
  e.release_at && `Due ${date(e.release_at)} UTC. `, e.refund_of && `A refund of ${e.refund_of}. `, e.memo && ["Memo: ", foreign(e.memo), ". "],
  e.end_to_end_id && ["Reference: ", foreign(e.end_to_end_id), ". "], e.remittance && ["Message: ", foreign(e.remittance), ". "], html("small", {}, e.id))));

// confirmation calls confirmed() once the amount of payment() has been typed again.
// It appears under the finger that has just tapped, so no number of taps may be enough.
export function confirmation(id, payment, label, confirmed) {
  const submit = (event) => {
    event.preventDefault();
    const typed = event.target.elements.amount, { amount_minor } = payment();
    try {
      if (parseAmount(typed.value.trim()) !== amount_minor) throw new Error(`This payment is for ${plainAmount(amount_minor)}.`);
      confirmed();
    } catch (error) {
      typed.setCustomValidity(error.message);
      typed.reportValidity();
    }
  };
  return html("form", { id, class: "row again", autocomplete: "off", submit },
    html("label", {}, "If this is a new payment, type its amount again",
      html("input", { name: "amount", inputmode: "decimal", required: "", input: ({ target }) => target.setCustomValidity("") })),
    html("button", {}, label));
}
