// Package advising writes credit advices for the outposts that are far behind (R15).
//
// It guarantees that an advice has exactly the credits stamped up to its time, that this time never
// falls, and that it never passes a limit that the caller has given. All of that is replicated
// state, so a wrong sum shows in a digest before it can leave the outpost.
//
// A Draft starts from the final credits and then follows the streams, so an advice costs only the
// entries since the last one and the accounts that it lists. At the receiver, an Adder adds to an
// advice the credits beyond it that have cleared on arrival.
// Recount finds the final credits of a history that is older than format 3.
//
// The ledger uses an Adviser, which also says when an advice may be spent by. The caller of an Author must:
//   - call Schedule at each step, and run the Work that Begin gives in the background;
//   - show Preserve what that step makes final;
//   - touch nothing else of the Author until it has passed that work's result to Install;
//   - call Forget whenever a stream is cut or a closing is decided.
package advising
