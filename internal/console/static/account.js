// Reads an account again and again, and shows its statement.

import { html, note, refresh, show } from "./dom.js";
import { asItStands, change, details, forPayee, money, orLater, title } from "./entry.js";
import { explain } from "./problems.js";
import { offerReceipt } from "./receipt.js";
import { idIn, search } from "./search.js";
import { date } from "./words.js";

const PAGE = 50;
// The most that one call asks for, when many pages are on show.
const LARGEST_PAGE = 1000;
// A statement costs more than a balance, so it is read when the balance has changed. It is also read
// at this interval, since entries can cancel each other out.
const REREAD_MS = 10000;
const MONTHS = 36;
// A bound by acceptance time makes the API sort a statement by that time. Stamps can be weeks ahead of it.
const ALL_TIME = { since: { accepted_at: new Date(0) } };

// readAt marks a list as read at a balance, and outdated says whether it should be read again.
export const readAt = (balance) => ({ figures: JSON.stringify({ ...balance, final_position: undefined }), at: Date.now() });
export const outdated = (read, balance) => read.figures !== readAt(balance).figures || Date.now() - read.at > REREAD_MS;

const MONTH = new Intl.DateTimeFormat("en-GB", { month: "long", year: "numeric", timeZone: "UTC" });

// monthsTo lists the month of a time and those before it, each with its bounds.
function monthsTo(time) {
  const now = new Date(time * 1000), first = (back) => new Date(Date.UTC(now.getUTCFullYear(), now.getUTCMonth() - back));
  return Array.from({ length: MONTHS }, (_, back) =>
    ({ name: MONTH.format(first(back)), period: { since: { accepted_at: first(back) }, until: { accepted_at: first(back - 1) } } }));
}

export class Account {
  #session;
  #name;
  #style;
  #changed;
  #body = html("div", { class: "statement" });
  // What the reader has asked to see. A month goes by acceptance time, as its dates do.
  // It is replaced whole, so that a late answer can be told apart. Its base is the list that was on show
  // when older entries were asked for, and its text is what is searched for.
  #view = {};
  #read = {};
  #restores;
  // The id of the entry whose details are open.
  #open;
  // The list that was on show when an entry was opened. It serves as a base until that entry is closed.
  #beingRead;
  // Set until the open entry has been drawn, and given the focus.
  #wanted = false;

  // style.named(account) shows another account, style.mark(entry) an entry's state, and style.offer(found, balance) what can be done about it.
  // changed() asks for update to be called soon.
  constructor(session, name, place, style, changed) {
    this.#session = session;
    this.#name = name;
    this.#style = style;
    this.#changed = changed;
    const months = monthsTo(session.now);
    const choose = ({ target }) => this.#ask({ period: months[target.selectedIndex - 1]?.period, text: this.#view.text });
    const find = (event) => {
      event.preventDefault();
      const text = field.value.trim(), id = idIn(text, session.outposts);
      this.#open = undefined;
      this.#ask({ period: this.#view.period, text: (!id && text) || undefined });
      if (id) this.goTo(id);
    };
    const emptied = () => !field.value && this.#view.text && this.#ask({ period: this.#view.period });
    const field = html("input", { name: "text", type: "search", "aria-label": "Id, reference, memo, account or amount", placeholder: "Id, text or amount", autocapitalize: "off", input: emptied });
    show(place,
      html("div", { class: "heading" }, html("h2", {}, "Statement"),
        html("select", { "aria-label": "Period", change: choose }, ["Latest", ...months.map((m) => m.name)].map((text) => html("option", {}, text)))),
      html("form", { class: "search", role: "search", autocomplete: "off", submit: find }, field, html("button", {}, "Find")),
      this.#body);
  }

  #ask(view) {
    if (view.period !== this.#view.period || view.text !== this.#view.text) show(this.#body, html("p", { class: "soft" }, "Loading…"));
    this.#view = view;
    this.#beingRead = undefined;
    this.#changed();
  }

  #show(id) {
    const { shown, view } = this.#read, listed = view === this.#view && shown.entries.some((e) => e.id === id);
    if (this.#beingRead && !listed) this.#read.at = 0;
    this.#beingRead = listed ? this.#beingRead ?? shown : undefined;
    this.#open = id;
    this.#changed();
  }

  // goTo shows an entry's details, whether it is in the list or not, and takes the reader there.
  goTo(id) {
    this.#wanted = true;
    this.#show(id);
  }

  // update redraws the statement, and gives the balance.
  async update() {
    const balance = await this.#session.call("GetBalance", { account: this.#name });
    // A restore can take entries away, so a list that stands still, or has a fixed far end, starts again.
    const restores = this.#session.lastStatus.outposts.map((o) => o.restorations?.length ?? 0).join();
    if (restores !== this.#restores) [this.#view, this.#beingRead] = [{ period: this.#view.period, text: this.#view.text }, undefined];
    this.#restores = restores;
    const view = this.#view;
    if (view !== this.#read.view || outdated(this.#read, balance)) this.#read = { view, shown: await this.#list(view), ...readAt(balance) };
    const id = this.#open, opened = id && await this.#session.call("GetPayment", { id, unreleased: true }).then(
      (found) => [details(found, this.#session.lastStatus, this.#style.named, balance), this.#style.offer?.(found, balance), offerReceipt(this.#session, found.entry)],
      (failure) => note("bad", "No details.", explain(failure)));
    const { shown } = this.#read, entries = shown.entries.map((e) => asItStands(e, balance, this.#session.lastStatus));
    const unlisted = id && !entries.some((e) => e.id === id) && html("div", { class: "details unlisted being-read", "data-key": id },
      html("div", { class: "heading" }, html("h3", {}, id), html("button", { class: "link", click: () => this.#show(undefined) }, "Close")), opened);
    if (view !== this.#view || id !== this.#open) return balance;
    refresh(this.#body, unlisted, this.#draw({ ...shown, entries }, id, opened));
    if (this.#wanted && id) {
      const read = this.#body.querySelector(".being-read");
      read.querySelector(unlisted ? "button" : "[data-id]").focus({ preventScroll: true });
      read.scrollIntoView({ block: "start" });
    }
    this.#wanted = false;
    return balance;
  }

  // #list gives the entries to show. Once older ones have been asked for, or while one is open, the far end stays where it is.
  // The list then takes in up to a page of new entries, and after that stands still, so that it can be read.
  async #list(view) {
    const { period, text } = view, base = view.base ?? this.#beingRead;
    if (text) return view === this.#read.view ? this.#read.shown : search(this.#session, this.#request(period), text, view.base);
    if (!base) return this.#entries(period, PAGE);
    if (view !== this.#read.view) {
      const { entries, next } = await this.#entries(period, PAGE, base.next);
      return { ...base, entries: [...base.entries, ...entries], next };
    }
    const { shown } = this.#read;
    if (shown.overtaken) {
      const { coverage, advised } = await this.#entries(period, 1);
      return { ...shown, coverage, advised };
    }
    const fresh = await this.#entries(period, base.entries.length + 2 * PAGE);
    if (!shown.next && !fresh.next) return fresh;
    const end = fresh.entries.findIndex((e) => e.id === shown.entries.at(-1).id);
    return end < 0 || !shown.next ? { ...shown, overtaken: true } : { ...fresh, entries: fresh.entries.slice(0, end + 1), next: shown.next };
  }

  #request(period) {
    return { account: this.#name, unreleased: true, ...(period ?? ALL_TIME) };
  }

  async #entries(period, rows, next) {
    const entries = [];
    let last, coverage;
    do {
      const limit = Math.min(rows - entries.length, LARGEST_PAGE);
      last = await this.#session.call("GetStatement", { ...this.#request(period), limit, page: next });
      entries.push(...last.entries);
      coverage ??= period && last.coverage;
      next = last.next_page;
    } while (next && entries.length < rows);
    return { entries, next, coverage, advised: last.advised_minor };
  }

  #draw({ entries, next, coverage, advised, overtaken, searchedTo }, open, opened) {
    const caveat = coverage && !coverage.complete && note("", "More may still come for this month.",
      coverage.complete_before && `Word has arrived from everywhere up to ${date(coverage.complete_before)} UTC.`);
    const doubts = coverage?.dates_in_doubt?.map(({ outpost, from, until }) => note("", "Some dates may be too early.",
      `${outpost} could not trust its clock from ${date(from)} UTC${until ? ` to ${date(until)} UTC` : " on"}. An entry whose date ends in "or later" may belong to a later month.`));
    const ahead = advised && note("", "Some payments may not be listed yet.", [money(advised), " from other outposts has cleared ahead. Each payment will be listed once, when its details arrive."]);
    const { period, text } = this.#view, older = () => this.#ask({ ...this.#read.view, base: this.#read.shown });
    const further = next && html("button", { class: "older", "data-key": "older", click: older }, text ? "Search further back" : "Older entries");
    const searched = text && next && html("p", { class: "soft" }, `Searched back to ${date(searchedTo)} UTC.`);
    if (!entries.length) {
      const none = text ? `No entry${period ? " of this month" : ""} has that text.` : "There are no entries here.";
      return [caveat, doubts, ahead, searched || html("p", { class: "soft" }, none), further];
    }
    const heads = [["Date (UTC)", ""], ["Description", ""], ["Amount", "number"]];
    const latest = () => this.#ask({ period: this.#view.period });
    return [
      overtaken && note("", "Newer entries have come.", "This list stands still while you read it. ", html("button", { class: "link latest", click: latest }, "Show the latest")),
      caveat,
      doubts,
      ahead,
      html("table", { "data-key": "entries" },
        html("thead", {}, html("tr", {}, heads.map(([head, kind]) => html("th", { scope: "col", class: kind }, head)))),
        html("tbody", {}, entries.map((e) => [
          this.#row(e, e.id === open),
          e.id === open && html("tr", { class: "details", "data-key": `${e.id} details` }, html("td", { colspan: heads.length, class: "prose" }, opened)),
        ]))),
      searched,
      further,
    ];
  }

  #row(entry, open) {
    const { id } = entry, click = () => this.#show(this.#open === id ? undefined : id);
    const toggle = html("button", { class: "link", "data-id": id, "data-key": id, "aria-expanded": open, click }, id);
    return html("tr", { class: open ? "being-read" : "", "data-key": id },
      html("td", { class: "when" }, html("span", {}, date(entry.accepted_at), orLater(entry)), " ", toggle),
      html("td", { class: "prose" }, html("b", {}, title(entry, this.#name, this.#style.named)), " ", this.#style.mark(entry),
        forPayee(entry).map((line) => html("div", {}, line))),
      html("td", { class: "number" }, change(entry, this.#name)));
  }
}
