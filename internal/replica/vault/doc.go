// Package vault keeps a copy of an outpost's log and snapshots away from its replicas' disks (R20).
// A backup is the same thing, written on demand. docs/formats/vault.md has the format.
//
// A vault is a set of objects in a Store. An object never changes, and its name says whose it is.
// Whatever refers to other objects is written after them and deleted before them, so a vault can
// be restored from whenever its writer dies. Nothing rests on conditional writes, or on a listing
// that is up to date.
//
// A lineage is the life of one Raft group: from the outpost's founding or a restore, until the next
// restore. Each lineage has its own snapshots and log, and may share files with earlier ones.
package vault
