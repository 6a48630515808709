// The payments in doubt that the form no longer holds: those that were set aside, refunds, and those of the
// owner's other tabs. Each is followed for as long as it is shown, since a restore can take an answer back.

import { answersTo, review, sameMoney, sameRequest, sameTerms } from "./attempt.js";
import { foreign, html, note } from "./dom.js";
import { link, paymentWords } from "./entry.js";
import { explain } from "./problems.js";

// Payments of the same money share a key, so only their terms tell them apart.
export const sameAttempt = (a, b) => a.key === b.key && a.payment.from === b.payment.from && sameTerms(a.payment, b.payment);

// What each kind is called once it is settled, and its headline until then.
const NAMES = {
  setAside: ["What you set aside", "Set aside, and still not known."],
  otherTab: ["What you sent from another tab", "Sent from another tab, and still not known."],
  refund: ["Your refund", "A refund is not known to be done."],
};

export class Doubts {
  #session;
  // Attempts of attempt.js. One that is settled has its answer too, or the id of a like payment if a restore
  // has lost keys. It stays until the next payment.
  list;

  constructor(session, saved = []) {
    this.#session = session;
    this.list = saved;
  }

  get open() {
    return this.list.filter((d) => !d.answer && !d.like);
  }

  add({ payment, key, others = [], shared = false }, otherTab = false) {
    const known = this.list.find((d) => sameAttempt(d, { payment, key }));
    if (known) known.shared ||= shared || !sameRequest(known.payment, payment);
    else this.list.push({ payment, key, others, shared, otherTab });
  }

  remove(attempt) {
    this.list = this.list.filter((d) => !sameAttempt(d, attempt));
  }

  // take hands over the doubt that a payment would repeat, if there is one, so that it is sent with that key.
  // One with another memo or date stays listed, since the payer may mean both.
  take(payment) {
    const doubt = this.open.find((d) => sameMoney(d.payment, payment));
    if (doubt) doubt.shared ||= !sameRequest(doubt.payment, payment);
    this.list = this.open.filter((d) => !doubt || !sameAttempt(d, { payment, key: doubt.key }));
    return doubt;
  }

  async follow() {
    const followed = this.list.filter((d) => !d.answer || d.answer.entry);
    if (!followed.length) return;
    const { results, keys_lost_until } = await answersTo(this.#session, followed.map(({ payment, key }) => ({ payer: payment.from, key })));
    followed.forEach((doubt, i) => { doubt.answer = results[i].outcome ? results[i] : undefined; });
    // A restore can keep a payment without its key. One search for each restore is enough.
    for (const doubt of followed.filter((d) => !d.answer && d.keysLostUntil !== keys_lost_until)) {
      const verdict = await review(this.#session, doubt);
      Object.assign(doubt, { like: verdict?.matches?.find(({ id }) => !doubt.others.includes(id))?.id, keysLostUntil: keys_lost_until });
    }
  }

  // describe offers to send an open one again, unless resend is undefined.
  describe(resend) {
    return this.list.map((doubt) => {
      const { payment, key, answer, like, otherTab, shared } = doubt;
      const terms = [payment.refund_of && `refund of ${payment.refund_of}`, payment.memo, payment.end_to_end_id, payment.remittance, payment.release_at && `dated ${payment.release_at}`].filter(Boolean).join(", ");
      const what = [paymentWords(payment), terms && [" (", foreign(terms), ")"]];
      const [which, unknown] = NAMES[payment.refund_of ? "refund" : otherTab ? "otherTab" : "setAside"];
      if (answer?.entry && !sameTerms(answer.entry, payment)) {
        // An ordinary payment in a refund's place would leave the sale to be refunded once more.
        const again = payment.refund_of ? `refund ${payment.refund_of} again` : "pay it again";
        const other = answer.entry.refund_of ? `a refund of ${answer.entry.refund_of}` : payment.refund_of ? "one that is no refund" : "one with another memo or date";
        return note("warn", `${which} was not paid as you wrote it.`, "The payment of ", what, ` gave way to ${other}: `, link(answer.entry.id), `. If you meant both, ${again}.`);
      }
      if (answer?.entry) return note("good", `${which} was paid.`, what, " is saved as ", link(answer.entry.id), ".");
      if (answer) return note("", `${which} was refused.`, what, shared ? "." : `: ${explain(answer)}`, " No money moved.");
      if (like) return note("warn", `${which} seems to have been paid.`, "The outpost lost some records in a restore, but it has a payment of ", what, ": ", link(like), ".");
      return note("warn", unknown, !payment.refund_of && "The payment of ", what, " may or may not go through. This page keeps checking. ",
        resend && html("button", { class: "link resend", "data-key": `${payment.from} ${key} ${terms}`, click: () => resend(doubt) }, "Send it again"));
    });
  }
}
