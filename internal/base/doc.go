// Package base is the folder for the types and plumbing that all other folders share.
//
//	entry    entries, accounts, amounts, stamps and watermarks, and their canonical encoding
//	advice   credit advices, as they cross links
//	network  the network file: outposts, replicas and links, and the names that people use
//	token    issuing and verifying an outpost's bearer tokens
//	trust    which replicas' certificates a caller believes
//	hosts    dialling by host name, with the addresses remembered
//	loop     threads, monotonic time and randomness, either real or simulated
//	disk     checksums, the errors for damage and unknown versions, and atomic small files
//	wire     varints and byte strings, with a reader that is safe on any input
//	memory   the one budget of memory, and each part's share of it
//	table    a fast map from accounts to values
//	warm     a hint that has the processor fetch memory ahead of its use
//	watch    the index by which a change to an account wakes the reads that wait for it
//	words    amounts, times and text as people write them
//
// knowntest marks the tests of known issues as expected to fail.
//
// These packages import no other folder of internal, and hold no replicated state.
//
// Code that runs in a replica must get its threads, timers and randomness from a loop.Runtime,
// and its files from a vfs.FS. That is what lets the simulator run a whole network on one thread
// and replay it exactly from a seed.
package base
