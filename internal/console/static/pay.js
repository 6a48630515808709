// The payment form. It shows the stage that the last payment has reached, which the tab stores
// at every change, so that a reload shows the same. attempt.js decides what is sent.

import { answerTo, review, send } from "./attempt.js";
import { byId, foreign, html, note, refresh, template } from "./dom.js";
import { link, orLater, outlook } from "./entry.js";
import { poll } from "./poll.js";
import { explain } from "./problems.js";
import { lastPayment } from "./tab.js";
import { amount, date, homeOf, instant, parseAccount, parseAmount, plainAmount, span } from "./words.js";

const SHOWN_MATCHES = 3;
// In these stages the form holds the payment, and can't be changed.
const LOCKED = ["checking", "sending", "doubt", "duplicate"];

// What a reload makes of the stages that don't last.
const RELOADED = {
  unsent: { why: "The form holds your last attempt, which moved no money." },
  checking: { stage: "unsent", why: "The page was reloaded first." },
  sending: { stage: "doubt", why: "The page was reloaded before an answer came." },
};

const ago = (seconds) => seconds < 60 ? "under a minute ago" : `${span(seconds)} ago`;

export class PayForm {
  #session;
  #onPaid;
  #store;
  #form;
  #result;
  // A verdict of attempt.js, or one of the stages that are this form's own.
  #state = {};
  // What has been learnt of that state since. It goes out of date, so it isn't stored.
  #update;
  #lookAgain;

  constructor(session, onPaid) {
    this.#session = session;
    this.#onPaid = onPaid;
    this.#store = lastPayment(session.claims);
    byId("pay-place").append(template("pay-card"));
    this.#form = byId("pay");
    this.#result = byId("paid");
    const { role, ro, sub } = session.claims, { from } = this.#form.elements;
    if (role === "auditor" || ro) {
      this.#form.hidden = true;
      refresh(this.#result, note("", "This token only reads.", "It can't make payments."));
      return;
    }
    Object.assign(from, { defaultValue: sub ?? "", placeholder: `such as ${session.home}:1` });
    from.parentElement.hidden = Boolean(sub);
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submit();
    });
    if (this.#store.saved?.payment) this.#restore(this.#store.saved);
    this.#lookAgain = poll(session, () => this.#follow(), () => {});
  }

  #restore(state) {
    const { amount_minor, ...fields } = state.payment;
    for (const [name, value] of Object.entries({ ...fields, amount: plainAmount(amount_minor) })) this.#form.elements[name].value = value;
    this.#enter({ ...state, ...RELOADED[state.stage] });
  }

  #submit() {
    const field = (name) => this.#form.elements[name].value.trim(), { outposts, home } = this.#session;
    try {
      const payment = {
        from: parseAccount(field("from"), outposts), to: parseAccount(field("to"), outposts),
        amount_minor: parseAmount(field("amount")), memo: field("memo"), payee_name: field("payee_name"),
      };
      if (homeOf(payment.from) !== home) throw new Error(`This outpost pays only from its own accounts. Sign in at ${homeOf(payment.from)} to pay from ${payment.from}.`);
      this.#send({ payment, others: [] });
    } catch (error) {
      this.#enter({ stage: "unsent", why: error.message });
    }
    this.#reveal();
  }

  async #send(attempt) {
    this.#enter({ ...attempt, stage: attempt.key ? "sending" : "checking" });
    this.#enter(await send(this.#session, attempt, (sent) => this.#enter({ ...sent, stage: "sending" })));
    this.#reveal();
    this.#lookAgain();
  }

  #reveal() {
    this.#result.focus({ preventScroll: true });
    this.#result.scrollIntoView({ block: "nearest" });
  }

  #enter(state) {
    this.#store.save(state);
    this.#state = state;
    this.#update = undefined;
    this.#form.querySelector("fieldset").disabled = LOCKED.includes(state.stage);
    if (state.stage === "paid" || state.stage === "dropped") this.#form.reset();
    if (state.stage === "paid") this.#onPaid();
    this.#draw();
  }

  // #follow asks what became of a payment in doubt, even one that was set aside, and how far an accepted one has come.
  async #follow() {
    const state = this.#state;
    let verdict, update;
    try {
      if (state.stage === "doubt") {
        verdict = await review(this.#session, state);
        update = `The outpost is answering, and has not saved it so far.${state.turnedAway ? ` When it was last sent: ${state.why}` : ""}`;
      } else if (state.stage === "dropped" && state.key) {
        const answer = this.#update ?? await answerTo(this.#session, state.payment.from, state.key);
        update = answer.outcome ? answer : undefined;
      } else if (state.stage === "paid") {
        update = outlook(await this.#session.call("GetPayment", { id: state.id }), this.#session.lastStatus);
      }
    } catch (failure) {
      if (["lost", "remade", "not_found"].includes(failure.reason) && state.stage === "paid") verdict = { payment: state.payment, stage: "lost" };
      if (state.stage === "doubt") update = explain(failure);
    }
    if (state !== this.#state) return;
    if (verdict) this.#enter(verdict);
    this.#update = verdict ? undefined : update;
    this.#draw();
  }

  #draw() {
    refresh(this.#result, this.#describe(this.#state));
  }

  #describe({ stage, payment, key, why, id, replayed, matches }) {
    const what = payment && `${amount(payment.amount_minor)} from ${payment.from} to ${payment.to}`;
    switch (stage) {
      case "checking":
      case "sending":
        return note("", "Sending", `${what}…`);
      case "paid":
        return note("good", "Accepted.", `${what} is saved as `, link(id), ".",
          replayed && " It had got through already, from this page or another, and it is paid only once.", " ", this.#update);
      case "refused":
        return note("bad", "Refused.", `${why} No money moved.`);
      case "unsent":
        return note("bad", "Not sent.", why);
      case "lost":
        return note("warn", "Check your statement.", `The payment of ${what} had been accepted, and its outpost was then restored after a disaster. If the statement has it, it is paid. If not, pay again.`);
      case "doubt":
        return [
          note("warn", "Not known whether it was paid.", `${what} may or may not go through. `, this.#update ?? why),
          html("p", {}, "This page keeps checking. If you send it again, here or at another of the outpost's addresses, it is still paid only once."),
          html("small", {}, "Its key is ", html("code", {}, key), "."),
          html("div", { class: "row" },
            html("button", { id: "retry", class: "primary", click: this.#sendAnyway }, "Send again"),
            html("button", { id: "drop", click: this.#drop }, "Set it aside")),
        ];
      case "duplicate":
        return [
          note("warn", "You may have paid this already.", `The account has ${matches.length > 1 ? `${matches.length} payments` : "a payment"} of ${amount(payment.amount_minor)} to ${payment.to}.`),
          html("ul", { class: "matches" }, matches.slice(0, SHOWN_MATCHES).map((e) => html("li", {},
            html("b", {}, `${date(e.accepted_at)} UTC`), orLater(e) || `, ${ago(this.#session.now - instant(e.accepted_at))}`, ". ",
            e.memo && ["Memo: ", foreign(e.memo), ". "], html("small", {}, e.id)))),
          html("button", { id: "drop", class: "primary", click: this.#drop }, "Don't pay again"),
          // This appears under the finger that tapped Pay, so no number of taps may be enough to confirm.
          html("form", { id: "again", class: "row", autocomplete: "off", submit: this.#confirm },
            html("label", {}, "If this is a new payment, type its amount again",
              html("input", { name: "amount", inputmode: "decimal", required: "", input: ({ target }) => target.setCustomValidity("") })),
            html("button", { id: "pay-anyway" }, "Pay it as well")),
        ];
      case "dropped":
        if (!key) return note("", "Not paid again.");
        if (!this.#update) return note("warn", "Set aside, and still not known.", `If the payment of ${what} goes through after all, this page and the statement will show it.`);
        return this.#update.entry
          ? note("good", "What you set aside was paid.", `${what} is saved as `, link(this.#update.entry.id), ".")
          : note("", "What you set aside was refused.", `${explain(this.#update)} No money moved.`);
      default:
        return undefined;
    }
  }

  // These read the state when they run, since refresh keeps a button from one state to the next.
  #confirm = (event) => {
    event.preventDefault();
    const typed = event.target.elements.amount, { amount_minor } = this.#state.payment;
    try {
      if (parseAmount(typed.value.trim()) !== amount_minor) throw new Error(`This payment is for ${plainAmount(amount_minor)}.`);
      this.#sendAnyway();
    } catch (error) {
      typed.setCustomValidity(error.message);
      typed.reportValidity();
    }
  };

  #sendAnyway = () => {
    const { payment, key, others, matches = [] } = this.#state;
    this.#send({ payment, key, others: [...others, ...matches.map((e) => e.id)] });
  };

  #drop = () => {
    const { payment, key } = this.#state;
    this.#enter({ stage: "dropped", payment, key });
  };
}
