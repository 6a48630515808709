// Makes a payment at most once, whichever page, address or device tries it. No DOM here.
//
// A page can't see what another has stored, so a key is worked out from what the outpost knows:
// the payee, the amount, and how many keys of that form the payer has used. Whoever repeats a
// payment that is in doubt either finds that it was saved, and is asked before it is paid again,
// or arrives at the very same key. The memo is left out, since people retype it differently.
//
// An attempt is {payment, key, others}. It has a key only while a request under that key may have
// been saved. others holds the ids of like payments that the payer has said are not this one.
//
// A verdict is the attempt with a stage, and what that stage needs:
//   paid       id, replayed
//   refused    why
//   unsent     why
//   duplicate  matches: entries with the same payee and amount
//   doubt      why

import { explain } from "./problems.js";
import { homeOf, instant } from "./words.js";

// A like payment is asked about for this long, so that a weekly one goes through unasked.
const RECENT_SECONDS = 6 * 86400;
// How far back the statement is searched for like payments that were made by other means.
const RECENT_ENTRIES = 500;

// The outpost's index stands for its name, which could make the key too long.
function keyOf(session, { to, amount_minor }, n) {
  return `console-${session.outposts.indexOf(homeOf(to))}.${to.split(":")[1]}-${amount_minor}-${n}`;
}

async function answerTo(session, payer, key) {
  const { results } = await session.call("LookUpKeys", { keys: [{ payer, key }] });
  return results[0];
}

// nextKey finds the first key with no answer, by doubling and then halving, and the last one's entry.
async function nextKey(session, payment) {
  let used = 0, free = Infinity, last;
  while (free - used > 1) {
    const n = free === Infinity ? 2 * used + 1 : Math.floor((used + free) / 2);
    const answer = await answerTo(session, payment.from, keyOf(session, payment, n));
    if (answer.outcome) [used, last] = [n, answer.entry];
    else free = n;
  }
  return { key: keyOf(session, payment, free), last };
}

// matchesOf gives the payments that this one may repeat: like ones of the last few days, and the
// account's latest however old, since a doubt can last as long as an outage.
async function matchesOf(session, { payment, others }, known) {
  const { entries } = await session.call("GetStatement", { account: payment.from, limit: RECENT_ENTRIES });
  const paid = entries.filter((e) => e.kind === "payment" && e.from === payment.from);
  if (known && !paid.some((e) => e.id === known.id)) paid.push(known);
  return paid.filter((e, i) => e.to === payment.to && e.amount_minor === payment.amount_minor && !others.includes(e.id) &&
    (i === 0 || session.now - instant(e.accepted_at) < RECENT_SECONDS));
}

// review finds out what became of an attempt in doubt, and sends nothing. It gives undefined if
// the payment has not been saved so far.
export async function review(session, attempt) {
  const { payment, others } = attempt;
  const { outcome, reason, entry } = await answerTo(session, payment.from, attempt.key);
  if (entry?.memo === payment.memo) return { payment, stage: "paid", id: entry.id, replayed: true };
  // The key went to the same payment with another memo, which another page sent.
  if (entry) return { payment, others, stage: "duplicate", matches: [entry] };
  const matches = await matchesOf(session, attempt);
  if (matches.length) return { payment, others, key: outcome ? undefined : attempt.key, stage: "duplicate", matches };
  return outcome ? { payment, stage: "refused", why: explain({ reason }) } : undefined;
}

// send always gives a verdict. Before a request leaves it calls sending(attempt), which must store it.
export async function send(session, attempt, sending) {
  const { payment, others } = attempt;
  let { key } = attempt, inDoubt = Boolean(key);
  const duplicate = (matches) => ({ payment, others, key: inDoubt ? key : undefined, stage: "duplicate", matches });
  const entryOf = async (id) => (await session.call("GetPayment", { id })).entry;
  const pay = (more) => session.call("Pay", { ...payment, key, ...more }, (failure) => { inDoubt ||= failure.doubtful; });
  // Another page has just used the key, and this payment may be meant as a second one.
  const lostRace = async () => {
    const verdict = await review(session, { payment, others, key });
    return verdict.stage === "paid" && !inDoubt ? duplicate([await entryOf(verdict.id)]) : verdict;
  };
  try {
    if (inDoubt) {
      const verdict = await review(session, attempt);
      if (verdict) return verdict;
    } else {
      const next = await nextKey(session, payment), matches = await matchesOf(session, attempt, next.last);
      if (matches.length) return duplicate(matches);
      key = next.key;
    }
    sending({ payment, others, key });
    let answer;
    try {
      answer = await pay();
    } catch (failure) {
      if (failure.reason === "key_reused") return await lostRace();
      if (failure.reason !== "possible_duplicate") throw failure;
      const unseen = failure.matches.filter(({ id }) => !others.includes(id));
      if (unseen.length) return duplicate(await Promise.all(unseen.map(({ id }) => entryOf(id))));
      answer = await pay({ allow_duplicate: true });
    }
    if (answer.outcome !== "accepted") return { payment, stage: "refused", why: explain(answer) };
    if (answer.replayed && !inDoubt) return await lostRace();
    return { payment, stage: "paid", id: answer.id, replayed: answer.replayed };
  } catch (failure) {
    // Even a clear error, such as an expired token, says nothing of the requests before it.
    return inDoubt ? { payment, others, key, stage: "doubt", why: explain(failure) } : { payment, stage: "unsent", why: explain(failure) };
  }
}
