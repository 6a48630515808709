// Has the outpost sign a payment's receipt, and offers it as a file.

import { byId, html, note, show } from "./dom.js";
import { explain } from "./problems.js";

async function sign(session, id) {
  const status = html("div", { role: "status" }, note("", "Signing…"));
  const dialog = html("dialog", { class: "card sale receipt", "aria-label": "Signed receipt", close: () => dialog.remove() },
    html("h2", {}, `Signed receipt for ${id}`), status,
    html("button", { type: "button", class: "close", click: () => dialog.close() }, "Close"));
  byId("page").append(dialog);
  dialog.showModal();
  try {
    const { jws, state } = await signed(session, id, () => dialog.open);
    show(status,
      html("p", {}, state === "final" ? "It says that the payment is final. " : "It says that the payment is accepted. Once that is final, you can get another that says so. ",
        "Anyone whom you give it to can read it, and can check it with the network's public keys."),
      html("p", {}, html("a", { download: `${id}.jws`, href: `data:application/jose,${jws}%0A` }, "Save the receipt")));
  } catch (failure) {
    show(status, note("bad", "No receipt.", explain(failure)));
  }
}

// Each call is short, since the page takes a replica that holds one for long to be down.
async function signed(session, id, wanted, tries = 6) {
  try {
    return await session.call("GetReceipt", { id, wait: "0.5s" });
  } catch (failure) {
    if (failure.reason !== "one_copy" || tries === 1 || !wanted()) throw failure;
    return signed(session, id, wanted, tries - 1);
  }
}

// offerReceipt gives the button that goes with an entry, if that is a payment.
export const offerReceipt = (session, { id, kind }) =>
  kind === "payment" && html("p", {}, html("button", { "data-receipt": id, click: () => sign(session, id) }, "Signed receipt…"));
