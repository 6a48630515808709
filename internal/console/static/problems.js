// Puts the API's reasons in words for people who have never read its manual.

import { sentence, span } from "./words.js";

const REASONS = {
  unknown_payee: "No such account is known here, so check its number. A new account at another outpost takes a while to be known.",
  payee_in_doubt: "The payee's outpost is being repaired, so that account can't be confirmed yet. Try again later.",
  unknown_account: "There is no such account to pay from.",
  payee_name_mismatch: "That account belongs to someone with another name. Check the number and the name.",
  release_in_past: "The time from which the payee can spend it has passed. Choose a later one, in UTC, or none.",
  release_too_far: "A payment can be dated up to five years ahead.",
  invalid_details: "A reference can have up to 35 characters, and a message up to 140.",
  invalid_memo: "A memo or a name can have up to 140 characters.",
  no_majority: "Too few of the outpost's servers are working, so it can't take payments or show accounts for now.",
  overloaded: "The outpost is very busy.",
  disk_full: "The outpost has run out of storage, and takes no payments until an operator makes room.",
  halted: "The outpost is being repaired, so it can't take payments or show accounts for now.",
  joining: "The outpost is still joining the network, so it can't take payments or show accounts yet.",
  unknown: "The outpost was interrupted before it could answer.",
  internal: "The outpost had a fault, which its operators can look up.",
  lost: "It was lost when its outpost was restored after a disaster.",
  one_copy: "The payment is saved, but a receipt is signed only once another site has a second copy of it. Try again later.",
  bad_token: "That token is not for this outpost, or part of it is missing.",
  link_used: "That link has been used, and works only once. Ask an operator for a new one.",
  token_expired: "The token has expired. Ask an operator for a new one.",
  token_revoked: "The token has been withdrawn. Ask an operator for a new one.",
};

// What these reasons say of the account that pays.
const OF_THE_PAYER = {
  frozen: "is frozen. An operator can unfreeze it.",
  account_closed: "is closed.",
  insufficient_funds: "has too little available. Incoming money counts only once it can be spent.",
  daily_limit: "would pass its daily limit, which starts afresh at midnight UTC.",
};

// explain takes a Failure, a refusal or any Error. Other reasons already have plain messages.
// payer is needed where the account that pays may not be the one that the reader has in mind.
/** @param {{reason?: string, message?: string, retryAfter?: number, keyMayBeLost?: boolean, approval?: {id: string}}} problem @param {string} [payer] */
export function explain({ reason, message, retryAfter, keyMayBeLost, approval }, payer) {
  if (OF_THE_PAYER[reason]) return `The account ${payer ? `${payer} ` : ""}${OF_THE_PAYER[reason]}`;
  if (reason === "rate_limited") {
    return `This token has been used too much in a short time. It has room again ${retryAfter > 0 ? `in ${span(Math.ceil(retryAfter))}` : "in a moment"}.`;
  }
  if (approval) return `A second operator must first run “meridian approval approve ${approval.id}”. Then send exactly the same again.`;
  if (keyMayBeLost) return "That key has no answer on record. The outpost may have lost keys in a restore, so look for the payment in the account's statement. If it is not there, it may still be paid, and only sending it again with the same key settles it.";
  return REASONS[reason] ?? sentence(message || reason.replaceAll("_", " "));
}
