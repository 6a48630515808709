package raftgroup

import (
	"cmp"
	"math"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// stake is what a closed folder holds. A rejoining replica gives its folder up only once a peer has shown that the group has
// all that the folder knows to be committed. If the rest may have been committed too, it keeps the data. The zero value asks for nothing.
type stake struct {
	// lineage is nil if it can't be read.
	lineage *uint64
	// terms outlines what is committed. It is nil if that can't be read, or once they have shown it all.
	terms Terms
	// last is the end of the log.
	last tip
	// shown is the newest outline that the peers have given.
	shown Terms
}

// committedTerms outlines all that the disk has and the replica knows to be committed.
func (r *replica) committedTerms() Terms {
	commit := r.log.State().Commit
	if r.log.Has(r.dispatched) {
		commit = max(commit, r.dispatched.Index)
	}
	return r.terms.through(r.log, commit)
}

func (r *replica) stake() stake {
	return stake{lineage: new(r.identity.lineage), last: r.tip(), terms: r.committedTerms()}
}

// readStake gives as much as can still be read of a folder that won't open.
func (g *Group) readStake() stake {
	f := g.folder
	if Vacant(f.fs, f.dir) {
		return stake{}
	}
	// A log whose end can't be read may have gone on for ever.
	s := stake{last: tip{Point: raftlog.Point{Index: math.MaxUint64}}}
	if lineage, err := LineageOf(f.fs, f.dir); err == nil {
		s.lineage = &lineage
	}
	if snapshot, err := f.readSnapshot(f.path(snapshotName)); err == nil {
		if s.last.Term = snapshot.point.Term; s.lineage != nil {
			if s.terms, err = CommittedTerms(f.fs, f.dir); err != nil {
				s.terms = snapshot.outline()
			}
		}
	}
	// The recorded end is never behind what the replica has acknowledged, as a log that has lost its newest files is.
	if end, err := f.readLogEnd(); err == nil {
		s.last.Point, s.lineage = end.last(), cmp.Or(s.lineage, &end.Lineage)
	} else if log, err := raftlog.Inspect(f.fs, f.path(logName)); err == nil {
		s.last.Point = log.Last()
		_ = log.Close() // it was only read
	} else if !f.has(identityName) { // a crash has cut a rebuild short
		return stake{}
	}
	return s
}

// isIn reports whether the folder may be of a lineage. Another lineage is a restore, which an operator has chosen over this data.
func (s *stake) isIn(lineage uint64) bool { return s.lineage == nil || *s.lineage == lineage }

// judgeStake reports whether the folder may be given up to join a peer's group, and if so whether its data must be kept.
// Until it can tell, it asks the peer for its outline.
func (g *Group) judgeStake(peer network.Slot) (judged, keep bool) {
	s, p := &g.stake, &g.peers[peer]
	if !s.isIn(p.lineage) {
		return true, false
	}
	keep = s.last.mayLose(p.hello.term, s.shown)
	if s.terms != nil || keep && (s.shown == nil || s.shown[len(s.shown)-1].Term < p.hello.commit.Term) {
		g.config.Transport.Send(peer, LaneControl, newEnvelope(kindAskTerms, p.lineage, 0))
		return false, false
	}
	return true, keep
}

func (r *replica) tellTerms(to network.Slot) {
	r.g.config.Transport.Send(to, LaneControl, r.committedTerms().append(newEnvelope(kindTerms, r.identity.lineage, 0)))
}

func (g *Group) onTerms(e envelope) error {
	in, s := wire.Reader{Rest: e.body}, &g.stake
	theirs := readTerms(&in)
	if err := in.Close(); err != nil || g.rejoin == nil || !s.isIn(e.lineage) {
		return err
	}
	if _, differ := s.terms.Parting(theirs); differ {
		g.fail(ErrForked)
	} else if s.shown = theirs; s.terms != nil && theirs.end() >= s.terms.end() {
		s.terms = nil
	}
	return nil
}
