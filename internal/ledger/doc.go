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
// The rules are in subpackages that do no I/O. Package order chooses stamps and
// finds the frontier, money authorizes entries and makes credits spendable, and
// tokens records what was issued and revoked. Package history merges the streams
// into the final history, advising sums up credits for an outpost that is far
// behind, and closing decides where a restore cuts the streams.
//
// This package has the parts that join those rules to storage, and Ledger wires them:
//   - Applier answers batches, with Index for keys and OwnStream for new entries;
//   - ingester takes in what the links brought, and streams holds it;
//   - adviser says when credit advices are written and spent by (R15);
//   - recoverer applies restores and closings, and membership lists the outposts;
//   - Queries answers reads.
//
// The caller must:
//   - call Apply for every committed command, in order, from one loop;
//   - stop at the first error, and open the ledger again from a snapshot;
//   - propose a Step only when Ready, or Apply will wait for the last one;
//   - let only Summaries and reads leave the replica, as these show committed state alone;
//   - make sure, before a read, that it has applied all that was committed (R8).
package ledger
