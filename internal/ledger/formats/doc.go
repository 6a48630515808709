// Package formats numbers the versions of an outpost's commands and snapshots, and says what each may hold.
// The format is replicated state and only rises (R13). Old formats are only replayed, so code that asks
// for one below Floor serves old logs and backups.
package formats
