// Package raftgroup is an outpost's Raft group, as one replica runs it: the log, snapshots and
// their transfer, linearizable reads and elections.
//
// It guarantees that every replica applies the same entries in the same order, and that an entry
// is applied only once a majority has it on disk. A replica votes only from a disk that is known
// to be current (R10, in package disktrust), so a wiped, damaged or rolled-back disk can't help to
// overwrite a committed entry.
//
// Replicas have slots, which can be added and removed (resize.go). A replica whose disk can't be trusted gives up its
// Raft id, and rejoins in the same slot under the next.
//
// The caller supplies the threads, the disk, the network and the state
// machine. It passes what the network receives to Deliver, and calls
// SaveSnapshot now and then, or the log grows for ever. Any goroutine may call
// a Group's methods, and none of them waits. Callbacks run on the group's loops
// or within the call, so they must not block.
package raftgroup
