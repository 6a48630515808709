// Searches a statement for some text, from its newest entry back. No DOM here.

import { patiently } from "./attempt.js";
import { amount, homeOf, instant, plainAmount } from "./words.js";

// One search reads up to PAGES calls of ROWS entries. That is half of what a holder's token may read in a second.
const ROWS = 1000, PAGES = 10;
// It ends once it has found this many, so that a common word doesn't fill the page.
const ENOUGH = 50;

// idIn gives the id of an entry that a text is, if it is one.
export function idIn(text, outposts) {
  const id = text.toLowerCase();
  return outposts.includes(/^(.+)-\d+(\.[0-9a-f]+)?$/.exec(id)?.[1]) ? id : undefined;
}

const folded = (text) => text.normalize("NFKC").toLowerCase().replace(/\s+/g, " ");

function matches(entry, text) {
  const minor = entry.held_minor && entry.kind !== "payment" ? entry.held_minor : entry.amount_minor;
  return [entry.memo, entry.end_to_end_id, entry.remittance].some((written) => folded(written ?? "").includes(text)) || [entry.uetr, entry.from, entry.to, amount(minor), plainAmount(minor)].includes(text);
}

// withReference gives the latest entries, however old, whose UETR or end-to-end id is a text. Only an account's home can tell.
async function withReference(session, request, text) {
  const found = [];
  let page, pages = 0;
  if (homeOf(request.account) !== session.home) return found;
  do {
    const got = await patiently(session, "FindReference", { ...request, text, page }).catch((failure) => {
      if (failure.reason !== "malformed") throw failure; // the text can't be a reference, or the replica's release has no such call
      return { entries: [] };
    });
    found.push(...got.entries);
    page = got.next_page;
  } while (page && found.length < ENOUGH && ++pages < PAGES);
  return found.slice(0, ENOUGH);
}

// search adds to an earlier result, if there is one, the next entries of a GetStatement request that have a text.
// The result's next is the page at which it stopped, and searchedTo the date that it came to.
export async function search(session, request, text, earlier) {
  const found = [];
  let { next, searchedTo } = earlier ?? {}, pages = 0;
  do {
    const { entries, next_page } = await patiently(session, "GetStatement", { ...request, limit: ROWS, page: next });
    found.push(...entries.filter((entry) => matches(entry, folded(text))));
    [next, searchedTo] = [next_page, entries.at(-1)?.accepted_at ?? searchedTo];
  } while (next && found.length < ENOUGH && ++pages < PAGES);
  const all = [...earlier?.entries ?? [], ...found, ...(earlier || !next ? [] : await withReference(session, request, text))];
  const entries = [...new Map(all.map((entry) => [entry.id, entry])).values()].sort((a, b) => instant(b.accepted_at) - instant(a.accepted_at));
  return { entries, next, searchedTo };
}
