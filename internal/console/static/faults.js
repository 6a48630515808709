// The buttons of an emulated network.

import { byId, html, note, show } from "./dom.js";
import { explain } from "./problems.js";
import { list } from "./words.js";

// A result is of its moment, and the page shows what is in force since.
const RESULT_MS = 15000;

const REPORTS = {
  blackout: (outpost) => `The links of ${outpost} are cut. What was already on its way still arrives.`,
  restore: (outpost) => `The links of ${outpost} are back. News of that takes a light time.`,
  kill: (_, hit) => `Killed ${hit}.`,
  restart: (outpost) => `Every replica of ${outpost} that had stopped is started.`,
};

export class Faults {
  #session;
  #possible;
  #clearing;
  #panel = byId("faults");
  #choice = byId("fault-outpost");
  #result = byId("fault-result");

  constructor(session) {
    this.#session = session;
    this.#possible = session.claims.role === "operator";
    for (const button of this.#panel.querySelectorAll("button")) {
      button.addEventListener("click", () => this.#press({ action: button.value, outpost: this.#choice.value }));
    }
  }

  // read gives the faults in force, or undefined. The buttons appear with the first answer.
  async read({ location, outposts }) {
    if (!this.#possible || !location.emulated) return undefined;
    try {
      const faults = await this.#session.faults();
      this.#offer(outposts.filter((o) => o.membership?.state !== "retired").map((o) => o.name));
      this.#panel.hidden = false;
      return faults;
    } catch (failure) {
      this.#possible = failure.status !== 404;
      return undefined;
    }
  }

  // The list is rebuilt only when an outpost has joined or retired, since that closes it.
  #offer(names) {
    const { options, value, length: offered } = this.#choice;
    if (names.join() === [...options].map((o) => o.value).join()) return;
    show(this.#choice, names.map((name) => html("option", {}, name)));
    if (offered) this.#choice.value = value; // if that outpost has retired, none is chosen
  }

  async #press(request) {
    if (this.#panel.ariaBusy === "true") return;
    if (!request.outpost) return show(this.#result, note("warn", "Nothing was done.", "Choose an outpost."));
    this.#panel.ariaBusy = "true";
    clearTimeout(this.#clearing);
    show(this.#result, note("", "Working…"));
    show(this.#result, await this.#session.fault(request).then(
      ({ hit, loss }) => (loss ? this.#askFirst(request, loss) : note("", "Done.", REPORTS[request.action](request.outpost, hit))),
      (failure) => note("bad", "It may not have been done.", explain(failure))));
    this.#panel.ariaBusy = "false";
    this.#clearing = setTimeout(() => show(this.#result), RESULT_MS);
  }

  #askFirst(request, loss) {
    const { replicas, absent } = loss, { outpost } = request;
    const why = absent.length ? `${list(absent)} ${absent.length > 1 ? "are" : "is"} down or out of touch already` : `It has only ${replicas > 1 ? `${replicas} replicas` : "one replica"}`;
    return [
      note("warn", "Not killed.", `${outpost} would stop for lack of a majority. ${why}.`),
      html("button", { id: "kill-another", class: "danger", click: () => this.#press({ ...request, accepted: loss }) }, "Kill it anyway"),
    ];
  }
}
