// What a holder can do about one entry: capture or release a hold, or refund a payment.
// Each is asked in a dialog, since new entries move the statement's rows while one types.

import { html, note, show } from "./dom.js";
import { explain } from "./problems.js";
import { amount, homeOf, parseAmount, plainAmount } from "./words.js";

const newKey = () => `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;

const CAPTURE = { method: "CaptureHold", verb: "Capture", past: "Captured" };
const RELEASE = { method: "ReleaseHold", verb: "Release", past: "Released" };
const REFUND = { method: "Refund", verb: "Refund", past: "Refunded" };

// ask opens the dialog of one action on the entry id. most is its largest amount, if it has one.
function ask(session, { method, verb, past }, id, most, changed) {
  const input = most && html("input", { name: "amount", value: plainAmount(most), inputmode: "decimal", required: "" });
  const go = html("button", { class: "primary" }, verb), status = html("div", { role: "status" });
  // A request in doubt is only ever sent again as it was, with its key.
  let request;
  const submit = async (event) => {
    event.preventDefault();
    try {
      request ??= { id, key: newKey(), amount_minor: input && parseAmount(input.value) };
      go.disabled = true;
      if (input) input.readOnly = true;
      const answer = await session.call(method, request);
      changed();
      if (answer.outcome === "accepted") {
        go.remove();
        return show(status, note("good", input ? `${past} ${amount(request.amount_minor)}.` : `${past}.`, `It is saved as ${answer.id}.`));
      }
      request = undefined;
      if (input) input.readOnly = false;
      show(status, note("bad", "Refused.", explain(answer)));
    } catch (failure) {
      show(status, request
        ? note("warn", "It is not known to be done.", `${explain(failure)} Press ${verb} again before you close this: that can't do it twice.`)
        : note("bad", "Nothing was sent.", explain(failure)));
    }
    go.disabled = false;
  };
  const dialog = html("dialog", { class: "card sale", "aria-label": verb, close: () => dialog.remove() },
    html("h2", {}, `${verb} ${id}`),
    html("form", { class: "row", autocomplete: "off", submit },
      input && html("label", {}, `Amount, up to ${amount(most)} `, input), go,
      html("button", { type: "button", class: "close", click: () => dialog.close() }, "Close")),
    status);
  document.getElementById("page").append(dialog);
  dialog.showModal();
}

// offer gives the buttons that go with an answer of GetPayment. changed() asks for the page to be brought up to date.
export function offer(session, { entry, state, hold_state, refunded_minor }, changed) {
  const payee = entry.to === session.claims.sub;
  const button = (action, most) => html("button",
    { "data-do": action.method, "data-on": `${entry.id} ${most}`, click: () => ask(session, action, entry.id, most, changed) }, `${action.verb}…`);
  if (session.claims.ro) return undefined;
  // A payee at another outpost can't capture, so its customer does.
  if (hold_state === "open") return html("p", {}, (payee || homeOf(entry.to) !== session.home) && button(CAPTURE, entry.held_minor), " ", button(RELEASE));
  const left = BigInt(entry.amount_minor) - BigInt(refunded_minor ?? entry.amount_minor);
  return left > 0n && payee && entry.from !== entry.to && !entry.refund_of && state !== "incoming" && !entry.unreleased && html("p", {}, button(REFUND, String(left)));
}
