// Package history computes the final history: the merge of all streams by
// (stamp, outpost), with one running hash (R4).
//
// Outposts that hold the same streams compute the same history and the same hash. The Finalizer
// extends the history, and stops at an entry that would overdraw an account. Each step reports its
// Moves, from which the ledger makes credits from other outposts spendable. The caller must give
// the Finalizer only frontiers up to which every stream is complete.
//
// The history is a view of the streams, not a copy. A Point is all that it takes to resume the
// merge, and the Archive keeps one at regular positions, so that any part of the past can be
// replayed.
package history
