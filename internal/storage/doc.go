// Package storage is the folder for what a replica keeps on disk that grows with the history:
// the streams, and the answers that are stored under clients' keys.
//
//	streamstore         every stream: appending, verifying and parking pieces, and reading
//	streamstore/index   which blocks have postings for an account
//	streamstore/record  append-only files of checksummed records
//	keys                the first answer to every request, under the client's key
//	calendar            dated payments, in order of time
//	block               the codec for entries, used on disk, on links and in the Raft log
//
// The two stores, streamstore and keys, give the same guarantees:
//
//   - Their answers depend only on the calls that changed them, and never on when background
//     work ran. Replicas that apply the same log therefore agree.
//   - The history stays on disk. Memory holds bounded caches and a small index.
//   - The bytes that a checkpoint lists never change, so a snapshot or a backup can copy them
//     while the store goes on.
//   - Every read is checksummed. Damage gives an error that wraps disk.ErrCorrupt, and never
//     a wrong answer.
//
// Neither store has a log or a goroutine of its own. The caller must call Maintain in the
// background, keep the manifest of each checkpoint that it saves, and after a restart open the
// store with that manifest and replay the Raft log from there. Each package's comment lists
// the rest of its caller's duties, and docs/formats describes the files.
package storage
