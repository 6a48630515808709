package carried

import (
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// Witness answers the outposts that ask for chains. Its zero value is ready for use.
type Witness struct {
	mu sync.Mutex
	// answers is by outpost: the chains that its last status asked for, under the closings lastClosing.
	answers     [entry.MaxOutposts][]status.Chain
	lastClosing uint64
}

// vouches reports whether an outpost's final history is one to go by.
func vouches(s *ledger.Summary) bool {
	return s.Fit && s.Fork == "" && s.EveryOutpostReads(ledger.Format7)
}

// Hear takes another outpost's status, and may read the disk. It answers only for entries that are final here, since a restore may cut others.
// A chain that can't be read now is left for a later status.
func (w *Witness) Hear(from entry.Outpost, peer *status.Peer, s *ledger.Summary) {
	known := w.Answers(s)
	var answers []status.Chain
	for _, c := range peer.Asked {
		if !vouches(s) || int(c.Stream) >= len(s.Final.Counts) || c.Count > s.Final.Counts[c.Stream] {
			continue
		}
		var err error
		if i := slices.IndexFunc(known, c.SamePlace); i >= 0 {
			c = known[i]
		} else if c.Hash, err = s.View.Fingerprint(c.Stream, c.Count); err != nil {
			continue
		}
		answers = append(answers, c)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lastClosing != s.Closings.ID() {
		clear(w.answers[:])
		w.lastClosing = s.Closings.ID()
	}
	w.answers[from] = answers
}

// Answers gives the chains for this outpost's status.
func (w *Witness) Answers(s *ledger.Summary) (all []status.Chain) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !vouches(s) || w.lastClosing != s.Closings.ID() {
		return nil
	}
	for o := range entry.Outpost(len(s.Final.Counts)) {
		for _, c := range w.answers[o] {
			if !s.Roster.Retired().Has(o) && !slices.Contains(all, c) { // one that has retired never says that it has heard
				all = append(all, c)
			}
		}
	}
	return all
}
