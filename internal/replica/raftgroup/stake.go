package raftgroup

import (
	"meridian.example/meridian/internal/base/wire"
)

// stake is what a closed folder knows to be committed. A rejoining replica empties its folder only once a peer has shown
// that the group has all of that. The zero value asks for nothing.
type stake struct {
	lineage uint64
	terms   Terms
}

// committedTerms outlines all that the disk has and the replica knows to be committed.
func (r *replica) committedTerms() Terms {
	commit := r.log.State().Commit
	if r.log.Has(r.dispatched) {
		commit = max(commit, r.dispatched.Index)
	}
	return r.terms.through(r.log, commit)
}

// sharesTerms reports whether every replica is known to run a release that reads Terms.
func (g *Group) sharesTerms() bool { return g.config.Upgraded == nil || g.config.Upgraded() }

func (r *replica) stake() stake {
	if !r.termsStored && !r.g.sharesTerms() {
		return stake{}
	}
	return stake{r.identity.lineage, r.committedTerms()}
}

// readStake gives as much as can still be read of a folder that won't open.
func (g *Group) readStake() stake {
	f := g.folder
	lineage, err := LineageOf(f.fs, f.dir)
	if err != nil {
		return stake{}
	}
	s, err := f.readSnapshot(f.path(snapshotName))
	if err != nil || s.terms == nil && !g.sharesTerms() {
		return stake{}
	}
	terms, err := CommittedTerms(f.fs, f.dir)
	if err != nil {
		terms = s.outline()
	}
	return stake{lineage, terms}
}

// stakeIsSafe reports whether the folder may be emptied to join a lineage, and otherwise asks a peer for its outline.
// Another lineage is a restore, which an operator has chosen over this data.
func (g *Group) stakeIsSafe(peer int, lineage uint64) bool {
	if g.stake.terms == nil || g.stake.lineage != lineage {
		return true
	}
	g.config.Transport.Send(peer, LaneControl, newEnvelope(kindAskTerms, lineage, 0))
	return false
}

func (r *replica) tellTerms(to int) {
	r.g.config.Transport.Send(to, LaneControl, r.committedTerms().append(newEnvelope(kindTerms, r.identity.lineage, 0)))
}

func (g *Group) onTerms(e envelope) error {
	in := wire.Reader{Rest: e.body}
	theirs, own := readTerms(&in), g.stake.terms
	if err := in.Close(); err != nil || g.rejoin == nil || own == nil || e.lineage != g.stake.lineage {
		return err
	}
	if _, differ := own.Parting(theirs); differ {
		g.fail(ErrForked)
	} else if theirs.end() >= own.end() {
		g.stake = stake{}
	}
	return nil
}
