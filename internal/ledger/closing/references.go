package closing

import (
	"bytes"
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// An entry's id includes its incarnation, so a lost entry is never confused with a later one. But
// a backup can still hold different entries under the same ids: if it is a last disk with an
// uncommitted tail, if its outpost had forked, or if it dates from before a restore by format
// version 1. This file checks each stream of a backup against its references, which are the
// outposts with a better claim to that stream.

// claim is what one outpost holds of a stream, and the grounds for believing it.
type claim struct {
	Evidence
	holder entry.Outpost
	// survivor means that the holder can't give its entries up.
	survivor bool
	// settled means that the entries include all that the last closing kept. Payments may have
	// been acknowledged on top of those.
	settled bool
}

// compareClaims sorts the better claim first. An outpost sends only what it has
// committed, so a copy at another outpost beats the home's own, which may not be.
func compareClaims(a, b claim) int {
	return cmp.Or(
		trueFirst(a.survivor, b.survivor),
		trueFirst(a.settled, b.settled),
		trueFirst(a.holder != a.Stream, b.holder != b.Stream),
		cmp.Compare(b.Count, a.Count),
		cmp.Compare(a.holder, b.holder),
	)
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

func (l *Leader) claim(holder entry.Outpost, e Evidence) claim {
	c := claim{Evidence: e, holder: holder, survivor: l.survivor(l.Peers[holder]), settled: true}
	if n := len(l.Lineage); n > 0 { // the holder dropped everything beyond the cuts when it learned this closing
		kept := l.Lineage[n-1].Needs[e.Stream]
		c.settled = e.Count > kept.Count || e.Count == kept.Count && bytes.HasPrefix(kept.Chain[:], e.Chain)
	}
	return c
}

// references gives the claims to a stream that beat this outpost's, best first.
func (l *Leader) references(s entry.Outpost) (better []claim, err error) {
	count := l.Streams.Count(s)
	chain, err := l.Streams.Chain(s, count)
	if err != nil {
		return nil, err
	}
	own := l.claim(l.Home, Evidence{s, count, chain[:]})
	for o, p := range l.Peers {
		if p == l.self() || !l.sameLineage(p) || p.Halted {
			continue
		}
		if c := l.claim(entry.Outpost(o), p.Prefixes[s]); compareClaims(c, own) < 0 {
			better = append(better, c)
		}
	}
	slices.SortFunc(better, compareClaims)
	return better, nil
}

// checkBackup gives a Doubt move if a reference contradicts a stream of the backup. Otherwise it
// gives a Trust move for the streams that all their references confirm, if there are any.
func (l *Leader) checkBackup() (*Move, error) {
	var trusted []entry.Outpost
	for s, unchecked := range l.Unchecked {
		if !unchecked {
			continue
		}
		switch confirmed, against, err := l.checkStream(entry.Outpost(s)); {
		case err != nil:
			return nil, err
		case against != nil:
			return &Move{Doubt: against}, nil
		case confirmed:
			trusted = append(trusted, entry.Outpost(s))
		}
	}
	if trusted == nil {
		return nil, nil
	}
	return &Move{Trust: trusted}, nil
}

func (l *Leader) checkStream(s entry.Outpost) (confirmed bool, against *Evidence, err error) {
	references, err := l.references(s)
	if err != nil {
		return false, nil, err
	}
	confirmed = !slices.ContainsFunc(l.Peers, func(p *Peer) bool { return p != l.self() && !l.sameLineage(p) })
	var covered entry.Number // by better references
	for _, ref := range references {
		if !ref.survivor && ref.Count <= covered {
			continue
		}
		held, same, err := l.compare(ref.Evidence)
		if err != nil {
			return false, nil, err
		}
		// A reference that is still checking its own backup may yet turn out to be the wrong one.
		if held && !same && l.Peers[ref.holder].Checking&(1<<s) == 0 {
			return false, &ref.Evidence, nil
		}
		confirmed = confirmed && same // if it holds more, its next piece will tell
		covered = max(covered, ref.Count)
	}
	return confirmed, nil, nil
}
