package vault

import (
	"fmt"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/ledger/shipping"
)

// evidence is what a vault shows of a lineage's log, and of other lineages.
type evidence struct {
	vault   *Vault
	lineage uint64
	// ticket is the site's, from before the vault was asked.
	ticket uint64
	census
	// replaced is the site's.
	replaced *atomic.Pointer[[]uint64]
	log      []logName
	// ends is set only if the vault has no record of the lineage, as just after a restore.
	ends shipping.Ends
}

// gather lists the vault. It leaves out log objects whose marks are before an index.
func (s *site) gather(lineage, fromMark uint64) (*evidence, error) {
	return s.gatherFrom(s.open, lineage, fromMark)
}

func (s *site) gatherFrom(open func() (*Vault, error), lineage, fromMark uint64) (e *evidence, err error) {
	e = &evidence{lineage: lineage, ticket: s.ticket.Load(), replaced: &s.replaced}
	if e.vault, err = open(); err != nil {
		return nil, err
	}
	if e.census, err = e.vault.census(); err != nil {
		return nil, err
	}
	if e.log, err = e.vault.listLog(lineage, fromMark); err != nil {
		return nil, err
	}
	if !e.recorded[lineage] {
		if e.ends, err = e.vault.Ends(); err != nil {
			return nil, err
		}
	}
	return e, e.vault.checkInPlace() // or else another share may have given some of the listings
}

// head is the last index that the vault shows to have been committed in the lineage.
func (e *evidence) head() (index uint64) {
	for _, object := range e.log {
		index = max(index, object.mark.Index)
	}
	for _, s := range e.snapshots {
		if s.Lineage == e.lineage {
			index = max(index, s.Index)
		}
	}
	return index
}

// difference says what the vault has that a replica's state doesn't explain, if anything. A replica
// that merely lags differs too, so only one that has passed a barrier since the listing may be blamed.
func (e *evidence) difference(v *View) string {
	if later := e.laterLineage(v); later != "" {
		return later
	}
	s := &v.State
	if v.Recovering && s.Seen != nil && e.ends.Beyond(s.Seen) {
		return "its vault has gained commands since the restore read it, so the replicas from before the restore have gone on"
	}
	if !s.Ships(e.lineage) {
		s = &shipping.State{}
	}
	return e.unexplained(s, v.Applied)
}

// emptied fails if the vault has lost what a replica's state knows it to have had. It may have lost later commands too, so it says nothing of the disks.
func (e *evidence) emptied(v *View) error {
	had, least := confirmed(v), uint64(1)
	if v.State.From >= had && e.recorded[e.lineage] { // shipping has skipped to there, and is not known to have sent any log
		least = 0
	}
	if kept := v.State.Snapshots; len(kept) > 0 { // one log object that is lost is only damage
		had = min(had, max(kept[0].Index, least))
	} else if least == 0 {
		had = 0
	}
	if e.head() < had || !e.recorded[e.lineage] && v.State.Seen.Beyond(nil) && !e.ends.Beyond(nil) {
		return fmt.Errorf("%s lacks what the outpost has sent to its vault, so it is new or has been emptied", e.vault)
	}
	return nil
}

// unexplained says what the vault has of the lineage that a log lacks, given that log's state and last index.
func (e *evidence) unexplained(s *shipping.State, last uint64) string {
	for _, object := range e.log {
		known := func(m shipping.Mark) bool { return object.mark == mark{m.Index, m.Digest} }
		if object.mark.Index >= s.Confirmed && !slices.ContainsFunc(s.Marks, known) {
			return fmt.Sprintf("its vault has commands that its replicas lack, up to log entry %d", e.head())
		}
	}
	for _, snapshot := range e.snapshots {
		if snapshot.Lineage == e.lineage && (snapshot.Upload > s.Upload.Number || snapshot.Index > last) {
			return fmt.Sprintf("its vault has a snapshot that its replicas know nothing of, at log entry %d", snapshot.Index)
		}
	}
	return ""
}

// laterLineage describes a restore that the vault shows, and that came after the replica's own lineage began.
func (e *evidence) laterLineage(v *View) string {
	own := v.State.Lineage
	if !v.State.Ships(e.lineage) {
		own = e.newLineage(v)
		if v.Recovering { // an operator has just restored it, so it follows whatever there is
			e.replaced.Store(&own.Earlier)
			return ""
		}
		// With no peer to wait for, a recovery can end before the lineage has begun to ship.
		if own.Earlier = ancestors(v.State.Lineage); e.replaced.Load() != nil {
			own.Earlier = append(own.Earlier, *e.replaced.Load()...)
		}
	}
	for _, other := range e.lineages {
		// Two lineages that never saw each other are ordered only if count and date agree. A restore
		// from an old backup may not know of those before it, and a clock may be wrong.
		later := slices.Contains(other.Earlier, own.ID) || other.Restores > own.Restores && other.RestoredAt > own.RestoredAt
		if later && other.ID != own.ID && !slices.Contains(own.Earlier, other.ID) {
			return "its vault shows that it has been restored since its replicas' data was written"
		}
	}
	return ""
}

func ancestors(parent *Lineage) []uint64 {
	if parent == nil {
		return nil
	}
	return append(slices.Clone(parent.Earlier), parent.ID)
}

// newLineage describes a lineage that has yet to ship. It follows every lineage that its state or the vault knows.
func (e *evidence) newLineage(v *View) *Lineage {
	s := &v.State
	l := &Lineage{ID: e.lineage, Earlier: ancestors(s.Lineage), Restores: v.Restores, RestoredAt: v.RestoredAt}
	if s.Lineage != nil {
		l.Parent = &Parting{Lineage: s.Lineage.ID, Index: s.Shared}
	}
	for _, other := range e.lineages {
		if other.ID != l.ID && !slices.Contains(l.Earlier, other.ID) {
			l.Earlier = append(l.Earlier, other.ID)
		}
	}
	return l
}
