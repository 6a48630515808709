// Package closing is the protocol by which the network ends the incarnations of outposts that have
// lost their disks, and opens new ones (R14). It guarantees that all outposts agree on where each
// old incarnation ends, that no survivor loses an entry, and that every lost credit which a kept
// entry spends gets a cover. None of these guarantees depends on timing.
//
// Each Closing is one instance of Paxos whose quorum is every outpost. A restored outpost, called
// the closer, opens a Ballot. Every outpost promises it, stops making entries final, and answers
// with what it holds. The closer gathers the lost streams, and proposes a Cut for each. An outpost
// accepts once it holds the entries that are kept. When all have accepted, the closing is decided.
// An outpost that is joining or leaving has no vote, but is asked for its entries too (bystanders.go).
// model/ has the same protocol for Spin.
//
// A life is one run of an outpost from a restore on, and becomes an incarnation when a closing
// opens it. An outpost is recovering from its restore until then. A survivor is an outpost that is
// neither recovering nor halted.
//
// The package does no I/O of its own. The caller must:
//
//   - keep State and Closings as replicated state, and tell other outposts only
//     what is committed, as an Answer, again and again;
//   - at the leader, give the newest Answers to Leader.Next, and commit its Move;
//   - apply a Move only if State.Allows it, since the leader may be out of date;
//   - put in a stream only entries that were committed;
//   - make nothing final while State.Frozen;
//   - stamp nothing and serve nothing while State.Recovering;
//   - take in only pieces and watermarks of each stream's current incarnation.
package closing
