package vault

import (
	"cmp"
	"fmt"
	"time"

	"meridian.example/meridian/internal/ledger/shipping"
)

const (
	// deletesAtOnce is how many objects are deleted before the curator looks whether it still may.
	deletesAtOnce = 32
	// overdueCommands is about seven snapshots' worth of log at the least load. A restore replays that in seconds.
	overdueCommands = 200_000
)

// curator looks after the vault at the leader. It adopts the snapshots that are uploaded, asks another
// replica if none comes, deletes what is no longer needed, and has the rest read back.
type curator struct {
	*job
	guard    *guard
	readBack readBack

	// state is the replicated state for which the fields below hold.
	lineage, upload uint64
	// awaitedAt is when a snapshot was first awaited from a replica that wasn't sending one, or nil.
	awaitedAt *time.Duration
	// surveyAt is when the vault is next listed, and pruned the upload for which garbage was last worked out.
	surveyAt time.Duration
	pruned   uint64
	garbage  []string
	// noted is the confirmed mark as of notedAt, and settled the one that was noted at least a round before.
	settled, noted uint64
	notedAt        time.Duration
	// unpruned is why the last deletion failed, until one succeeds.
	unpruned error
}

func newCurator(s *site, g *guard, sh *shipper) *curator {
	c := &curator{guard: g, readBack: readBack{rewind: sh.rewind, log: s.Log, lost: &s.lost}}
	c.job = s.newJob("upkeep", c.step)
	return c
}

func (c *curator) step() {
	v := c.Replica.View()
	if verified := c.verified.Load(); verified == nil || *verified != v.Lineage || !v.Leading || !v.shipping() {
		c.upload, c.pruned, c.garbage, c.unpruned = 0, 0, nil, nil
		c.settled, c.noted = 0, 0
		c.lost.Store(0)
		c.mended()
		c.rest(c.pause(&v))
		return
	}
	if s := &v.State; c.lineage != v.Lineage || c.upload != s.Upload.Number {
		c.lineage, c.upload, c.awaitedAt, c.surveyAt = v.Lineage, s.Upload.Number, nil, 0
	}
	if err := c.tend(&v); err != nil {
		c.fail(err)
	}
}

func (c *curator) pause(v *View) time.Duration {
	if v.Leading && v.Ships && !v.State.Whole() {
		return shipEvery / 5
	}
	return retryEvery
}

// tend does the next thing that is due. Unless it fails, it has the job go on.
func (c *curator) tend(v *View) error {
	vault, err := c.open()
	if err != nil {
		c.verified.Store(nil) // whatever is there when it comes back must be compared with the log again
		return err
	}
	if c.verified.Load() == nil { // it is another
		c.rest(shipEvery / 5)
		return nil
	}
	if v.State.Damage != nil {
		c.readBack.hurry()
	}
	if len(c.garbage) > 0 && !v.Pinned {
		return c.prune(vault)
	}
	if c.Runtime.Now() >= c.surveyAt && len(v.State.Snapshots) > 0 {
		return c.survey(v)
	}
	command, err := c.adoption(vault, v)
	if command == nil && err == nil {
		command = c.reassignment(v)
	}
	if command == nil && err == nil && v.State.Damage == nil {
		var damage *shipping.Damage
		if damage, err = c.readBack.step(vault); damage != nil {
			command = damageReport(&v.State, damage)
		}
		if c.lost.Load() != 0 { // the next listing shows what has been sent again
			c.surveyAt = min(c.surveyAt, c.Runtime.Now()+c.Options.Round)
		}
	}
	switch {
	case err != nil:
		return err
	case command != nil:
		c.commit(*command)
	case c.unpruned != nil:
		return c.unpruned
	default:
		c.mended()
		c.rest(c.pause(v))
	}
	return nil
}

func damageReport(s *shipping.State, d *shipping.Damage) *shipping.Command {
	return &shipping.Command{Reassign: &shipping.Reassign{Number: s.Upload.Number, Slot: s.Upload.Slot, Damage: d}}
}

// adoption is the command to adopt the current upload's snapshot, once that is in the vault.
func (c *curator) adoption(vault *Vault, v *View) (*shipping.Command, error) {
	s := &v.State
	if s.Whole() && v.Snapshot < s.Wanted() && s.Upload.Slot == c.Slot {
		return nil, nil
	}
	sent, err := list(vault, snapshotShelf, join(v.Lineage, s.Upload.Number), "", parseSnapshotName)
	if err != nil || len(sent) == 0 {
		return nil, err
	}
	name := sent[len(sent)-1]
	m, err := vault.getManifest(name)
	if damaged(err) {
		return damageReport(s, nil), nil
	} else if err != nil {
		return nil, err
	}
	adopt := &shipping.Adopt{Snapshot: shipping.Snapshot{Upload: name.Upload, Index: name.Index, Sum: name.Sum, Bytes: m.bytes(), Listing: m.size}}
	return &shipping.Command{Adopt: adopt}, nil
}

// reassignment is the command to ask another replica for snapshots, if the one that was asked sends none. The other must
// send all its key tables. So while the vault is whole, that waits until the log has cost as much as a whole snapshot.
func (c *curator) reassignment(v *View) *shipping.Command {
	s, now, reports := &v.State, c.Runtime.Now(), c.Replica.Reports()
	wait := c.Options.Round / 5
	if s.Whole() {
		wait = 3 * c.Options.Round
	}
	worthIt := !s.Whole() || v.Snapshot >= s.Wanted() && s.LogBytes >= 2*s.Spacing() &&
		(s.LogBytes >= s.Snapshots[0].Bytes || v.Applied >= s.Snapshots[0].Index+overdueCommands)
	if !worthIt || reports.At(s.Upload.Slot).Uploading {
		c.awaitedAt = nil
		return nil
	}
	if c.awaitedAt = cmp.Or(c.awaitedAt, &now); now < *c.awaitedAt+wait {
		return nil
	}
	slot := c.Slot
	if s.Upload.Slot == slot {
		slot = reports.Slots().After(slot)
	}
	return &shipping.Command{Reassign: &shipping.Reassign{Number: s.Upload.Number, Slot: slot}}
}

// survey lists the vault, and compares it with the log before it trusts the replicated state to say what may be deleted.
func (c *curator) survey(before *View) error {
	e, err := c.gather(before.Lineage, 0)
	if err != nil {
		return err
	}
	c.guard.compareAsLeader(c.job, e, func(View) {
		if err := c.plan(e, before); err != nil {
			c.fail(err)
		}
	})
	return nil
}

// plan goes by the state from before the listing, since the vault may have more than the listing by now.
func (c *curator) plan(e *evidence, v *View) error {
	s := &v.State
	if !e.recorded[v.Lineage] {
		if err := e.vault.putLineage(*s.Lineage, v.Applied); err != nil {
			return err
		}
	}
	var kept []SnapshotName
	for _, snapshot := range s.Snapshots {
		kept = append(kept, snapshotName(v.Lineage, snapshot))
	}
	if now := c.Runtime.Now(); now >= c.notedAt+c.Options.Round {
		c.settled, c.noted, c.notedAt = c.noted, s.Confirmed, now
	}
	var damage *shipping.Damage
	var err error
	if s.Damage == nil {
		damage, err = c.readBack.plan(e, kept[0], max(kept[0].Index, s.From), c.settled, s.Confirmed, c.Runtime.Uint64())
	}
	pruned := s.Upload.Number
	if v.Pinned {
		pruned = c.pruned
	}
	if err == nil && damage == nil && s.Damage == nil && c.pruned != pruned {
		keepLog := s.Confirmed
		if len(kept) == 1 && s.Lineage.Parent != nil { // the snapshot to fall back on is the parent's
			keepLog = 0
		}
		var absorbed []uint64
		if absorbed, err = e.absorbed(v, c.Options.KeepAncestors); err == nil {
			c.garbage, err = e.vault.garbage(v.Lineage, kept, s.Upload.Number, keepLog, absorbed...)
		}
		if len(c.garbage) == 0 {
			c.unpruned = nil
		}
	}
	switch {
	case err != nil:
		c.garbage = nil
		return err
	case damage != nil:
		c.commit(*damageReport(s, damage))
		return nil
	}
	// A large vault is listed less often, so that listings take a small part of the store's time.
	const perObject = 5 * time.Millisecond
	c.pruned, c.surveyAt = pruned, c.Runtime.Now()+max(c.Options.Round, time.Duration(len(e.log)+len(c.readBack.extents))*perObject)
	c.rest(0)
	return nil
}

func (c *curator) prune(vault *Vault) error {
	for range min(len(c.garbage), deletesAtOnce) {
		if err := vault.remove(c.garbage[0]); err != nil {
			// A vault that refuses deletions must still get its snapshots, so the rest waits for the next survey.
			c.garbage, c.pruned, c.unpruned = nil, 0, fmt.Errorf("what is no longer needed can't be deleted: %w", err)
			return c.unpruned
		}
		c.garbage, c.unpruned = c.garbage[1:], nil
	}
	c.rest(0)
	return nil
}
