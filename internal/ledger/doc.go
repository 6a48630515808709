// Package ledger is an outpost's replicated state machine: stamps, watermarks,
// authorization, keys and finality (R1 to R7). It reads no clock and no socket,
// so replicas that apply the same commands give the same answers.
//
// There are three commands. Batches are authorized and stamped on the spot.
// A Control is an operator's command. A Step carries what the links brought: it
// installs the result of the previous step, and starts its own work (taking
// pieces in, and merging and hashing up to the frontier) in the background, so
// that the work stays off the acknowledgement path yet takes effect at the
// same log index everywhere.
//
// This package reads commands, hands each to the package that applies it, and keeps the snapshot and
// the digest. Each of these imports only packages that are listed after it:
//
//	query      reads, and the Summary that the links may tell
//	restoring  applies restores and the moves of a closing
//	paying     answers batches, and extends the own stream
//	holding    holds and refunds
//	managing   closed accounts, new names and daily limits
//	dating     dated payments, and their release
//	banking    the banks that share the outpost
//	positions  which bank has each account, and what banks have paid each other
//	booking    the days that the outpost has closed
//	keying     each key's first answer, and guards for keys that were lost
//	detailing  payments' details, and their parcels
//	advising   credit advices for an outpost that is far behind
//	arriving   credits that can be spent as they arrive
//	recovery   the state of forks and restores: whether the outpost may serve
//	oversight  the audit trail, and approvals by a second person
//	revoking   issues and revokes tokens
//	intake     steps, and taking in what the links brought
//	streams    the entries that are held, and the final history
//	request    requests, batches and answers
//
// They rest on rules that need no ledger. Package order chooses stamps and finds the frontier, money
// authorizes entries, history merges the streams, closing decides where a restore cuts them, tokens
// is the table of tokens, and formats numbers the versions. New state goes in a part, which parts.go lists.
//
// The caller must:
//   - call Apply for every committed command, in order, from one loop;
//   - stop at the first error, and open the ledger again from a snapshot;
//   - propose a Step only when Ready, or Apply will wait for the last one;
//   - let only Summaries and reads leave the replica, as these show committed state alone;
//   - make sure, before a read, that it has applied all that was committed (R8).
package ledger
