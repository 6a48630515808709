// The payment form. It shows the stage that the last payment has reached, which the tab stores
// at every change, so that a reload shows the same. attempt.js decides what is sent.

import { answerTo, anyway, check, review, send } from "./attempt.js";
import { byId, html, note, refresh, template } from "./dom.js";
import { Doubts, sameAttempt } from "./doubts.js";
import { link, outlook, paymentWords } from "./entry.js";
import { poll } from "./poll.js";
import { explain } from "./problems.js";
import { confirmation, counted, listed } from "./repeats.js";
import { refundAgain } from "./sale.js";
import { paymentStore } from "./tab.js";
import { homeOf, parseAccount, parseAmount, plainAmount } from "./words.js";

// In these stages the form holds the payment, and can't be changed.
const LOCKED = ["checking", "sending", "doubt", "duplicate"];

// What a reload makes of the stages that don't last.
const RELOADED = {
  unsent: { stage: "unchecked", why: "The form holds your last attempt." },
  unchecked: { why: "The form holds your last attempt." },
  checking: { stage: "unchecked", why: "The page was reloaded first." },
  sending: { stage: "doubt", why: "The page was reloaded before an answer came." },
};

export const onlyReads = ({ role, ro }) => role === "auditor" || role === "upkeep" || Boolean(ro);

export class PayForm {
  #session;
  #onPaid;
  #store;
  #doubts;
  #form;
  #result;
  // A verdict of attempt.js, or one of the stages that are this form's own.
  /** @type {import("./attempt.js").Verdict} */
  #state = {};
  // What has been learnt of that state since. It goes out of date, so it isn't stored.
  #update;
  #lookAgain;

  constructor(session, onPaid) {
    this.#session = session;
    this.#onPaid = onPaid;
    byId("pay-place").append(template("pay-card"));
    this.#form = byId("pay");
    this.#result = byId("paid");
    const { sub } = session.claims, { from } = this.#form.elements;
    if (onlyReads(session.claims)) {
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
    this.#store = paymentStore(session, () => this.#inDoubt(), (attempts) => this.#hearOf(attempts));
    const { state, doubts } = this.#store.saved;
    this.#doubts = new Doubts(session, doubts);
    if (state?.payment) this.#restore(state);
    this.#draw();
    this.#lookAgain = poll(session, () => this.#follow(), () => {});
  }

  #restore(state) {
    this.#fill(state.payment);
    this.#enter({ ...state, ...RELOADED[state.stage] });
  }

  #fill({ amount_minor, release_at = "", end_to_end_id = "", remittance = "", ...fields }) {
    const values = { ...fields, end_to_end_id, remittance, amount: plainAmount(amount_minor), release_at: release_at.slice(0, 16) };
    for (const [name, value] of Object.entries(values)) this.#form.elements[name].value = value;
  }

  // #inDoubt lists every attempt of this tab that may be paid without its having heard.
  #inDoubt() {
    const { stage, payment, key, others, shared } = this.#state;
    return [...this.#doubts.open, ...(key && stage !== "sending" ? [{ payment, key, others, shared }] : [])];
  }

  // #hearOf takes in the doubts of the owner's other tabs.
  #hearOf(attempts) {
    for (const attempt of attempts) if (!sameAttempt(attempt, this.#state)) this.#doubts.add(attempt, true);
    this.#save();
  }

  // remember follows a refund from before it is sent until forget is called, so that no closed dialog or reload hides it.
  remember(attempt) {
    this.#doubts.add(attempt);
    this.#save();
  }

  forget(attempt) {
    this.#doubts.remove(attempt);
    this.#save();
  }

  #submit() {
    const field = (name) => this.#form.elements[name].value.trim(), { outposts, home } = this.#session;
    try {
      const payment = {
        from: parseAccount(field("from"), outposts), to: parseAccount(field("to"), outposts),
        amount_minor: parseAmount(field("amount")), memo: field("memo"), payee_name: field("payee_name"),
        end_to_end_id: field("end_to_end_id") || undefined, remittance: field("remittance") || undefined,
        release_at: field("release_at") ? `${field("release_at")}:00Z` : undefined,
      };
      if (homeOf(payment.from) !== home) throw new Error(`This outpost pays only from its own accounts. Sign in at ${homeOf(payment.from)} to pay from ${payment.from}.`);
      this.#pay(payment);
    } catch (error) {
      this.#enter({ stage: "unsent", why: error.message });
    }
    this.#reveal();
  }

  // A payment that repeats one in doubt is that one again, whatever has been typed in between.
  #pay(payment) {
    this.#send({ others: [], ...this.#doubts.take(payment), payment });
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
    this.#state = state;
    this.#update = undefined;
    this.#form.querySelector("fieldset").disabled = LOCKED.includes(state.stage);
    if (state.stage === "paid") this.#form.reset();
    if (state.stage === "paid") this.#onPaid();
    this.#save();
    this.#store.tellOtherTabs();
  }

  #save() {
    this.#store.save({ state: this.#state, doubts: this.#doubts.list });
    this.#draw();
  }

  // #follow asks what became of each payment in doubt, and how far an accepted one has come.
  async #follow() {
    const state = this.#state;
    let verdict, update;
    await this.#doubts.follow().catch(() => {}); // they stay in doubt, as the page says
    try {
      if (state.stage === "doubt") {
        verdict = await review(this.#session, state);
        update = `The outpost is answering, and has not saved it so far.${state.turnedAway ? ` When it was last sent: ${state.why}` : ""}`;
      } else if (state.payment && ["unsent", "unchecked"].includes(state.stage)) {
        // Another page or device may have sent the same payment, which would have the key that this one was to have.
        update = this.#update;
        if (!update || (!update.matches && (await answerTo(this.#session, state.payment.from, update.key)).outcome)) update = await check(this.#session, state);
      } else if (state.stage === "paid") {
        update = outlook(await this.#session.call("GetPayment", { id: state.id, unreleased: true }), this.#session.lastStatus);
      }
    } catch (failure) {
      if (["lost", "remade", "not_found"].includes(failure.reason) && state.stage === "paid") verdict = { payment: state.payment, stage: "lost" };
      if (state.stage === "doubt") update = explain(failure);
      if (state.stage === "unchecked") update = undefined;
    }
    if (state === this.#state) {
      this.#update = update;
      if (verdict) this.#enter(verdict);
    }
    this.#save();
  }

  #draw() {
    refresh(this.#result, this.#describe(this.#state), this.#doubts.describe(LOCKED.includes(this.#state.stage) ? undefined : this.#resend));
  }

  /** @param {import("./attempt.js").Verdict} state */
  #describe({ stage, payment, key, why, id, replayed, matches }) {
    const what = payment && paymentWords(payment);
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
      case "unchecked":
        if (this.#update?.matches) {
          return [note("warn", "You may have paid this already.", "This attempt moved no money. ", counted(this.#update.matches, payment)), listed(this.#session, this.#update.matches)];
        }
        if (stage === "unsent") return note("bad", "Not sent.", why);
        if (this.#update) return note("", "Ready to pay.", `The outpost is answering, and has saved no new payment of ${what} so far. Press Pay to make it.`);
        return note("warn", "Could not check.", `${why} This attempt moved no money, but it is not known whether you have paid ${what} from another page. This page keeps checking.`);
      case "lost":
        return note("warn", "Check your statement.", `The payment of ${what} had been accepted, and its outpost was then restored after a disaster. If the statement has it, it is paid. If not, pay again.`);
      case "doubt":
        return [
          note("warn", "Not known whether it was paid.", `${what} may or may not go through.`),
          html("p", {}, "This page keeps checking. If you send it again, here or at another of the outpost's addresses, it is still paid only once."),
          html("small", {}, "Its key is ", html("code", {}, key), "."),
          html("div", { class: "row" },
            html("button", { id: "retry", class: "primary", click: this.#sendAnyway }, "Send again"),
            html("button", { id: "drop", click: this.#drop }, "Set it aside")),
          // News changes the length of this text, so above the buttons it would move them.
          html("p", {}, this.#update ?? why),
        ];
      case "duplicate":
        return [
          note("warn", "You may have paid this already.", counted(matches, payment)),
          listed(this.#session, matches),
          html("button", { id: "drop", class: "primary", click: this.#drop }, "Don't pay again"),
          confirmation("again", () => this.#state.payment, "Pay it as well", this.#sendAnyway),
        ];
      case "dropped":
        return note("", "Not paid again.");
      default:
        return undefined;
    }
  }

  // These read the state when they run, since refresh keeps a button from one state to the next.
  #sendAnyway = () => this.#send(anyway(this.#state));

  #resend = (doubt) => {
    const { payment } = doubt;
    if (payment.refund_of) return refundAgain({ session: this.#session, reminders: this, changed: this.#onPaid }, doubt);
    this.#fill(payment);
    this.#pay(payment);
    this.#reveal();
  };

  #drop = () => {
    const { key } = this.#state;
    if (key) this.#doubts.add(this.#state);
    this.#form.reset();
    this.#enter(key ? {} : { stage: "dropped" });
  };
}
