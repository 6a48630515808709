package keying

import (
	"meridian.example/meridian/internal/ledger/formats"
)

// This file only replays logs of earlier formats, or raises their state.

// AdoptKeyless notes the entries that came back under Format1, which had no guards.
func (ix *Index) AdoptKeyless() {
	s := ix.Recovery
	for _, r := range s.Restorations {
		ix.Keyless.Add(r.Backup, r.Recovered)
	}
	if ix.Recovery.Recovering() {
		ix.Keyless.Add(s.KeysUpTo, ix.Streams.OwnCount())
	}
}

// CompleteGuards adds the guards that the current format lacks and a later one has. It keeps
// their generation, since a new one would put refusals in doubt.
func (ix *Index) CompleteGuards(to formats.Format) {
	if from := ix.Format.Get(); from < formats.V4 && to >= formats.V4 || (from < formats.V3 && to >= formats.V3 || from < formats.V5 && to >= formats.V5) && ix.Guarding() {
		ix.Keyless.restart()
		ix.ranker = nil
	}
}
