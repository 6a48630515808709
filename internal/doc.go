// Package internal is the map of Meridian's code. A folder imports only from itself and from
// those below it here, and nothing that a production replica runs imports lab.
//
//	cli       the commands
//	console   the web console
//	sheet     sheets of payments: reading them, paying them, and exporting
//	lab       the emulator, workloads, benchmarks, the promise checker and the simulator
//	service   the API: tokens, admission and fair shares
//	replica   one replica wired together, with its Raft group and its clock
//	link      datagrams between outposts: routing, lanes and the repair of loss
//	ledger    the replicated state machine: stamps, money, finality and recovery
//	storage   streams and keys on disk, and the codec
//	base      basic types and plumbing
//
// docs/architecture.md defines the design's words, and lists the rules that comments cite as R1, R2 and so on.
package internal
