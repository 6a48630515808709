// Makes a payment or a refund at most once, whichever page, address or device tries it. No DOM here.
//
// A page can't see what another has stored, so a key is worked out from what the outpost knows:
// the payee, the amount, and how many keys of that form the payer has used. Whoever repeats a
// payment that is in doubt either finds that it was saved, and is asked before it is paid again,
// or arrives at the very same key. The memo is left out, since people retype it differently.
//
// An attempt is {payment, key, others}. It has a key only while a request under that key may have
// been saved. others holds the ids of like payments that the payer has said are not this one.
// It is marked shared if the key was also sent with other terms, so that the key's refusal may not be its own.
//
// A verdict is the attempt with a stage, and what that stage needs:
//   paid       id, replayed
//   refused    why
//   unsent     why: the outpost turned it away, and had no like payment just before
//   unchecked  why: it moved no money, and the outpost has yet to say whether another page has paid it
//   duplicate  matches: entries with the same payee and amount, newest first, those of others included
//   doubt      why, and turnedAway if that is the outpost's own reason

import { explain } from "./problems.js";
import { homeOf } from "./words.js";

/**
 * @typedef {{from: string, to: string, amount_minor: string, memo: string, payee_name: string, end_to_end_id?: string, remittance?: string, release_at?: string, refund_of?: string}} Payment
 * @typedef {{payment?: Payment, key?: string, others?: string[], shared?: boolean}} Attempt
 * @typedef {Attempt & {stage?: string, id?: string, replayed?: boolean, why?: string, turnedAway?: boolean, matches?: any[]}} Verdict
 */

// A like payment is asked about for this long, so that a weekly one goes through unasked.
const RECENT_SECONDS = 6 * 86400;
// The statement's latest entries are all that most accounts have. If none of those is alike, no search is needed.
const RECENT_ENTRIES = 500;

// The outpost's index stands for its name, which could make the key too long.
function keyOf(session, { to, amount_minor }, n) {
  return `console-${session.outposts.indexOf(homeOf(to))}.${to.split(":")[1]}-${amount_minor}-${n}`;
}

// The search of a busy account can use up the token's share. To start again would only use it up again.
const SHARE_WAITS = 3, LONGEST_SHARE_WAIT_SECONDS = 30;

export async function patiently(session, ...call) {
  for (let waits = 0; ; waits++) {
    try {
      return await session.call(...call);
    } catch (failure) {
      if (failure.reason !== "rate_limited" || waits === SHARE_WAITS || failure.retryAfter > LONGEST_SHARE_WAIT_SECONDS) throw failure;
      await new Promise((resolve) => setTimeout(resolve, 1000 * (failure.retryAfter || 1)));
    }
  }
}

export const answersTo = (session, keys) => patiently(session, "LookUpKeys", { keys });

export const answerTo = async (session, payer, key) => (await answersTo(session, [{ payer, key }])).results[0];

export const sameMoney = (a, b) => a.from === b.from && a.to === b.to && a.amount_minor === b.amount_minor;

export const sameTerms = (a, b) => ["memo", "end_to_end_id", "remittance", "release_at", "refund_of"].every((name) => (a[name] ?? "") === (b[name] ?? ""));

// An entry doesn't keep the name that its payee was checked against, but a refusal depends on it.
export const sameRequest = (a, b) => sameTerms(a, b) && (a.payee_name ?? "") === (b.payee_name ?? "");

// callOf gives the name and the request of the call that makes a payment.
function callOf({ release_at = undefined, refund_of = undefined, ...plain }) {
  const { key, amount_minor, allow_duplicate } = plain;
  if (refund_of) return ["Refund", { id: refund_of, key, amount_minor, allow_duplicate }];
  return release_at ? ["PayDated", { payment: plain, release_at }] : ["Pay", plain];
}

const numberOf = (key) => Number(key.split("-").at(-1));

// nextKey finds the first key with no answer after the one numbered spent, by doubling and then halving, and the last entry on the way.
async function nextKey(session, payment, spent) {
  let used = spent, free = Infinity, last;
  while (free - used > 1) {
    const n = free === Infinity ? 2 * used - spent + 1 : Math.floor((used + free) / 2);
    const answer = await answerTo(session, payment.from, keyOf(session, payment, n));
    if (answer.outcome) [used, last] = [n, answer.entry ?? last];
    else free = n;
  }
  return { key: keyOf(session, payment, free), last };
}

async function search(session, { from, to, amount_minor }) {
  const request = { outpost: session.home, within: `${RECENT_SECONDS}s`, like: { from, to, amount_minor } }, found = [];
  do {
    const { entries, next_page } = await patiently(session, "FindPayments", request);
    found.push(...entries);
    request.page = next_page;
  } while (request.page);
  return found;
}

const newestFirst = (entries) => [...new Map(entries.map((e) => [e.id, e])).values()].sort((a, b) => Number(b.number) - Number(a.number));

// matchesOf gives the payments that this one may repeat: like ones of the last few days, and the
// account's latest however old, since a doubt can last as long as an outage.
// Only the outpost can tell which are recent: it gives early dates while it can't trust its clock.
async function matchesOf(session, payment, known) {
  const { entries, next_page } = await patiently(session, "GetStatement", { account: payment.from, limit: RECENT_ENTRIES });
  const own = (e) => e.kind === "payment" && e.from === payment.from;
  const like = (e) => own(e) && sameMoney(e, payment);
  const recent = next_page || entries.some(like) ? await search(session, payment) : [];
  const latest = newestFirst([...entries, ...recent, ...(known ? [known] : [])].filter(own)).slice(0, 1);
  return newestFirst([...recent, ...latest].filter(like));
}

const anyNew = (matches, others) => matches.some(({ id }) => !others.includes(id));

// question is the verdict that asks about some entries, beside all other like ones.
async function question(session, attempt, entries) {
  return { ...attempt, stage: "duplicate", matches: newestFirst([...entries, ...await matchesOf(session, attempt.payment)]) };
}

// check gives the key that a payment would be sent with, and the like payments that it may repeat, if any is not among others.
/** @param {import("./session.js").Session} session @param {Attempt} attempt */
export async function check(session, { payment, others }, spent = 0) {
  const { key, last } = await nextKey(session, payment, spent);
  return { key, matches: await unaskedMatches(session, { payment, others }, last) };
}

// unaskedMatches gives the like payments that this one may repeat, if any is not among others.
/** @param {import("./session.js").Session} session @param {Attempt} attempt */
export async function unaskedMatches(session, { payment, others }, known = undefined) {
  const matches = await matchesOf(session, payment, known);
  return anyNew(matches, others) ? matches : undefined;
}

// review finds out what became of an attempt in doubt, and sends nothing. It gives undefined if
// the payment has not been saved so far.
/** @param {import("./session.js").Session} session @param {Attempt} attempt @returns {Promise<Verdict | undefined>} */
export async function review(session, { payment, others, key, shared }) {
  const { outcome, reason, entry } = await answerTo(session, payment.from, key);
  if (entry && sameTerms(entry, payment)) return { payment, stage: "paid", id: entry.id, replayed: true };
  // The key went to the same payment on other terms, which another page sent.
  if (entry) return question(session, { payment, others }, [entry]);
  const matches = await matchesOf(session, payment);
  if (anyNew(matches, others)) return { payment, others, key: outcome ? undefined : key, shared, stage: "duplicate", matches };
  if (!outcome) return undefined;
  return shared ? { payment, others, stage: "unchecked", why: "An earlier attempt was refused." } : { payment, stage: "refused", why: explain({ reason }) };
}

// anyway is the attempt that follows a verdict, once the payer has said that none of its matches is this payment.
/** @param {Verdict} verdict */
export const anyway = ({ payment, key, others, shared, matches = [] }) => ({ payment, key, shared, others: [...others, ...matches.map((e) => e.id)] });

// send always gives a verdict. Before a request leaves it calls sending(attempt), which must store it.
// A new key is taken from those after the one numbered spent.
export async function send(session, attempt, sending, spent = 0) {
  const { payment, others } = attempt;
  let { key } = attempt, inDoubt = Boolean(key);
  const shared = inDoubt && attempt.shared, afresh = () => send(session, { payment, others }, sending, numberOf(key));
  const ask = async (ids) => question(session, { payment, others, shared, key: inDoubt ? key : undefined },
    await Promise.all(ids.map(async (id) => (await patiently(session, "GetPayment", { id, unreleased: true })).entry)));
  const pay = (more) => patiently(session, ...callOf({ ...payment, key, ...more }), (failure) => { inDoubt ||= failure.doubtful; });
  // The key turns out to have an answer, which is not this payment's acceptance.
  const taken = async (byAnother) => {
    const verdict = await review(session, { payment, others, key, shared: byAnother });
    // After a restore, a look-up doesn't show every old refusal. Its key is spent all the same.
    if (!verdict || verdict.stage === "unchecked") return afresh();
    // Another page has just used the key, and this payment may be meant as a second one.
    return verdict.stage === "paid" && !inDoubt ? ask([verdict.id]) : verdict;
  };
  try {
    if (inDoubt) {
      const verdict = await review(session, attempt);
      if (verdict) return verdict.stage === "unchecked" ? await afresh() : verdict;
    } else {
      const next = await check(session, attempt, spent);
      if (next.matches) return { payment, others, stage: "duplicate", matches: next.matches };
      key = next.key;
    }
    sending({ payment, others, key, shared });
    let answer;
    try {
      answer = await pay().catch((failure) => {
        if (failure.reason !== "possible_duplicate" || anyNew(failure.matches, others)) throw failure;
        return pay({ allow_duplicate: true });
      });
    } catch (failure) {
      if (failure.reason === "key_reused") return await taken(true);
      if (failure.reason === "possible_duplicate") return await ask(failure.matches.map(({ id }) => id));
      throw failure;
    }
    // A replay may answer the browser's own second copy of the request, so it is no sign of another payment.
    if (answer.outcome === "accepted") return { payment, stage: "paid", id: answer.id, replayed: answer.replayed };
    return answer.replayed ? await taken(false) : { payment, stage: "refused", why: explain(answer) };
  } catch (failure) {
    // Even a clear error, such as an expired token, says nothing of the requests before it.
    const why = explain(failure);
    return inDoubt ? { payment, others, key, shared, stage: "doubt", why, turnedAway: Boolean(failure.reason) } : { payment, others, stage: key ? "unsent" : "unchecked", why };
  }
}
