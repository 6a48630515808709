// Package arriving lets an outpost's accounts spend credits from other outposts as they arrive, if it has chosen that (R21).
//
// It guarantees that a credit clears only once it is held with no gap, is at or below its stream's usable watermark, and sorts
// well before the outpost's next entry. Nothing clears while a closing is promised or a fork is suspected. What is unspent is
// then withdrawn, and what is spent stays until final credits take its place. Choosing to wait again withdraws nothing.
//
// State has every outpost's choices, and a cursor in each stream. The accounts have the
// credits between the final history and those cursors, by account. A Clearer moves both. Its caller must:
//   - call Follow at each step, run the Work that Begin gives after that step's intake, and pass the result to Install
//     before it settles what the step has made final;
//   - pass every Choice that joins a stream to State.Note or Install, and call State.Cut when a stream is cut;
//   - call Withdraw as the outpost promises a ballot, End as it chooses to wait again, and Forget as it is restored.
package arriving
