// The open requests to pay that a holder has been sent, or has sent.

import { readAt } from "./account.js";
import { foreign, html } from "./dom.js";
import { forPayee, link, money } from "./entry.js";
import { date } from "./words.js";

// A page of requests can be short, so several are read.
const SHOWN = 25, PAGES = 3;

export async function readRequests(session, balance) {
  const requests = [];
  let page;
  for (let calls = 0; calls < PAGES && requests.length < SHOWN && page !== ""; calls++) {
    const got = await session.call("ListRequests", { account: balance.account, limit: SHOWN - requests.length, page });
    requests.push(...got.requests);
    page = got.next_page ?? "";
  }
  return { requests, more: page !== "", ...readAt(balance) };
}

// buttons(request) gives what can be done about one.
export function requestsCard({ requests, more }, account, buttons) {
  const what = ({ entry, payee_name }) => (entry.from === account
    ? [`You have asked ${entry.to} for `, html("b", {}, money(entry.requested_minor))]
    : [`${entry.from}, `, foreign(payee_name), ", asks you for ", html("b", {}, money(entry.requested_minor))]);
  return [
    html("h2", {}, "Requests to pay"),
    html("ul", {},
      requests.map((r) => html("li", { "data-key": r.entry.id },
        what(r), forPayee(r.entry).map((line) => html("div", {}, line)),
        html("div", { class: "soft" }, `Expires ${date(r.entry.expires_at)} UTC `, link(r.entry.id)), buttons(r))),
      more && html("li", { "data-key": "more" }, "The statement has any that expire later.")),
  ];
}
