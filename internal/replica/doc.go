// Package replica wires one replica together: its Raft group, its ledger, its
// links and its clock.
//
// A Replica does that with no goroutine, socket or clock of its own, so the
// simulator runs it as it is. A Node is a Replica in a real process, with
// blocking calls for the API server.
package replica
