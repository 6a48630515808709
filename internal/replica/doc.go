// Package replica wires one replica together: its Raft group, its ledger, its
// links and its clock. Start is the wiring diagram.
//
// A Replica is the logic alone. It has no goroutine, socket or clock of its own,
// and answers through callbacks, so the simulator runs it unchanged. Package node
// runs it in a real process.
//
// A write is answered only when a majority of the outpost's replicas has it on
// disk and has reached the same state by applying it (R8, R13). The links send
// only state that was confirmed in the same way. After ErrUnknown a write may or
// may not have happened, and the caller must retry it with the same key.
//
// To read, the caller gets the ledger from ReadAsync, reads it, and then waits for
// ConfirmAsync before it passes on what it read. It gives the error of a read to
// Check, which starts a rebuild if the data is damaged. Callbacks must not block.
//
// The parts, each in the file of its name:
//
//	proposer    gathers clients' batches into commands
//	retries     lets the retry of a batch wait for its first attempt
//	stepper     proposes the steps, which take in what the links have brought
//	controller  says whether this replica may propose, and commits control commands
//	machine     applies committed commands to the ledger
//	digests     holds results back until a majority has the same state
//	announcer   gives the links this outpost's watermarks and status
//	auditor     checks other outposts' statuses against this one's history
//	closer      plays this outpost's part in a restore
//	gossip      trades wall clocks and descriptions with the outpost's other replicas
//	sickness    finds what only this replica can see of its health, and sends its callers elsewhere
//	timekeeper  keeps the outpost's clock, whose readings the ledger turns into stamps
//	vaulting    joins it to the outpost's vault, which keeps it from serving on old disks
//	diskspace   says which replicas are short of disk
//	reporting   lets package report, which makes the status and the alarms, read the other parts
package replica
