// Package disktrust has the terms of R10.
package disktrust

// Standing is what a replica knows of its own disk.
type Standing byte

const (
	Empty   Standing = iota // it has nothing that it trusts, and is rejoining
	Unsure                  // its disk may be an old copy
	Current                 // it has every vote and entry that it ever acknowledged
	Standings
)
