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
    const troubles = picture.troubles.filter((t) => t.tone).length;
    document.title = `${troubles ? `(${troubles}) ` : ""}${picture.home.name} · Meridian`;
    showOverview(picture);
  };
}
