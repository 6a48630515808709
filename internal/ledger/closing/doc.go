// Package closing is the protocol by which the network ends the incarnations of
// outposts that have lost their disks, and opens new ones (R14). It guarantees
// that all outposts agree on where each old incarnation ends, that no survivor
// loses a final entry, and that no kept entry spends a lost credit. No step of
// that depends on time.
//
// Each Closing is one round of Paxos whose quorum is every outpost. A restored
// outpost opens a Ballot. Every outpost promises it, which stops its finality,
// and answers with what it holds. The closer gathers the lost streams, and
// proposes their cuts. An outpost accepts once it holds them. When all have, the
// closing is decided. model/ has the same protocol for Spin.
//
// The package does no I/O of its own. The caller must:
//
//   - keep State and Lineage as replicated state, and tell other outposts only
//     what is committed, as an Answer, again and again;
//   - at the leader, give the newest Answers to Leader.Next, and commit its Move;
//   - apply a Move only if State.Allows it, since the leader may be out of date;
//   - make nothing final while State.Frozen;
//   - stamp nothing and serve nothing while State.Recovering;
//   - take in only pieces and watermarks of each stream's current incarnation.
package closing
