// Looks up an account with its statement, or one payment, and keeps the answer up to date.

import { Account } from "./account.js";
import { byId, facts, foreign, html, note, refresh, show, tag } from "./dom.js";
import { details, link, money } from "./entry.js";
import { poll, warnIfOld } from "./poll.js";
import { explain } from "./problems.js";
import { offerReceipt } from "./receipt.js";
import { count, parseAccount } from "./words.js";

const stateTag = ({ state }) => tag(state === "final" ? "good" : "warn", state);

export class Lookup {
  #session;
  #form = byId("look-up");
  #question = new AbortController();
  readNow = () => {};

  constructor(session) {
    this.#session = session;
    const { what, key } = this.#form.elements;
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#find(what.value.trim(), key.value);
    });
    byId("console").addEventListener("click", ({ target }) => {
      if (!target.dataset.lookUp) return;
      [what.value, key.value] = [target.dataset.lookUp, ""];
      byId("found").focus();
      this.#find(what.value, "");
    });
  }

  // Each question gets elements of its own, so a slow answer can't replace that to a later one.
  #find(what, key) {
    this.#question.abort();
    this.#question = new AbortController();
    const problem = html("div", { role: "alert" }, note("", "Looking…")), answer = html("div", { class: "live" });
    const part = html("div", {}, problem, answer);
    show(byId("found"), part);
    const report = warnIfOld(problem, part, "old", "This may be out of date.", "Could not look that up.");
    try {
      const account = what.includes(":") && parseAccount(what, this.#session.outposts);
      const read = account && !key.trim() ? this.#account(account, answer) : this.#payment(account ? { payer: account, key } : { id: what.toLowerCase() }, answer);
      this.readNow = poll(this.#session, read, report, { until: this.#question.signal });
    } catch (error) {
      report(error);
    }
  }

  #account(name, place) {
    const head = html("div"), statement = html("div");
    const account = new Account(this.#session, name, statement, { named: link, mark: stateTag }, () => this.readNow());
    return async () => {
      const balance = await account.update();
      if (!head.isConnected) show(place, head, statement);
      refresh(head,
        html("h3", {}, balance.account, " ", foreign(balance.name), " ", balance.frozen && tag("bad", "frozen")),
        facts([
          ["Available", balance.available_minor === undefined ? "known only at its home" : money(balance.available_minor)],
          ["Paid for a later date", Number(balance.dated_in_minor) > 0 && money(balance.dated_in_minor)],
          ["On hold", Number(balance.held_minor) > 0 && money(balance.held_minor)],
          ["Daily limit", balance.per_day_minor && [money(balance.per_day_minor), ", with ", money(balance.paid_today_minor), " used"]],
          ["Closed into", balance.forward_lost ? "an account that a restore lost" : link(balance.forward_to)],
          ["Of it not final yet", BigInt(balance.cleared_ahead_minor ?? 0) > 0n && money(balance.cleared_ahead_minor)],
          ["Spent ahead", balance.spent_ahead_minor && money(balance.spent_ahead_minor)],
          ["Final", money(balance.final_minor)],
          ["Pending in", money(balance.pending_in_minor)],
          ["Pending out", money(balance.pending_out_minor)],
        ]),
        html("small", {}, `At final position ${count(balance.final_position)}.`));
    };
  }

  #payment(request, place) {
    return async () => {
      // A key may begin or end with a space, but most such spaces come from pasting.
      const trimmed = request.key?.trim();
      const found = await this.#session.call("GetPayment", { ...request, unreleased: true }).catch((failure) => {
        if (failure.transient || !trimmed || trimmed === request.key) throw failure;
        return this.#session.call("GetPayment", { ...request, key: trimmed });
      });
      const { entry } = found;
      refresh(place, found.outcome === "refused" ? note("bad", "Refused.", `${explain(found)} No money moved.`) : [
        html("h3", {}, `${entry.kind} ${entry.id} `, stateTag(found)),
        details(found, this.#session.lastStatus, link),
        offerReceipt(this.#session, entry),
      ]);
    };
  }
}
