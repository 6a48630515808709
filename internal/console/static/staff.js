// The page of an operator, auditor or gateway: the network, look-ups and the payment form.

import { byId, show, template } from "./dom.js";
import { Lookup } from "./lookup.js";
import { showOverview } from "./overview.js";
import { PayForm } from "./pay.js";

// staffPage builds the page, and gives the function that shows it a picture of the network.
export function staffPage(session) {
  show(byId("page"), template("staff-page"));
  byId("console").prepend(template("dashboard"));
  const lookup = new Lookup(session);
  new PayForm(session, () => lookup.readNow());
  return (picture) => {
    const { troubles, home } = picture;
    document.title = `${troubles.length ? `(${troubles.length}) ` : ""}${home.name} · Meridian`;
    showOverview(picture);
  };
}
