package vault

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// uploader sends this replica's snapshots while the replicated state asks it to. At every replica
// it also looks now and then whether the vault is there, since any may be the next leader.
type uploader struct {
	*job
	// steppedAt is when an upload last got further, or nil if none has.
	steppedAt atomic.Pointer[time.Duration]
	// busyAt is when the step under way began. It is nil if there is none, or if the job has failed and sent nothing since.
	busyAt atomic.Pointer[time.Duration]

	// found is what the vault showed when the next upload became due.
	found   *evidence
	current *upload
	// sent is the number of the last upload that it finished, and sentAt when.
	sent   uint64
	sentAt time.Duration
	// doubted says that a file was not as the last snapshot of the same origin had it.
	doubted  bool
	lookedAt time.Duration
	losses   knownLosses
	// lacksOnlyLost says that the replica lacks files, and that the vault lists part of each as lost.
	lacksOnlyLost atomic.Bool
}

func newUploader(s *site) *uploader {
	u := &uploader{lookedAt: -s.Options.Round}
	u.job = s.newJob("files", u.step)
	return u
}

func (u *uploader) step() {
	v, now := u.Replica.View(), u.Runtime.Now()
	s := &v.State
	asked := u.passed() && v.shipping() && s.Upload.Slot == u.Slot && s.Upload.Number != u.sent
	if c := u.current; c != nil && (!asked || c.number != s.Upload.Number || c.lineage != v.Lineage) {
		u.drop()
	}
	if u.found != nil && (!asked || u.found.lineage != v.Lineage) {
		u.found = nil
	}
	var err error
	pause := shipEvery
	if v.shipping() && !s.Whole() {
		pause /= 5
	}
	switch _, failing := u.troubles.Load(u.name); {
	case u.current != nil:
		pause, err = 0, u.advance()
	case asked && v.Snapshot >= s.Wanted() && (!s.Whole() || now >= u.sentAt+u.Options.Round && s.LogBytes >= s.Spacing()):
		u.setBusy(true)
		err = u.begin(&v)
		if u.current != nil {
			pause = 0
		}
	case v.Open && (failing || now >= u.lookedAt+u.Options.Round/5):
		if u.lookedAt, err = now, u.look(&v); err == nil {
			u.mended()
		}
	}
	// An upload needs few cold bytes, if any, since the vault has most. Those have been sent for, and another replica is asked if they don't come.
	miss, waits := errors.AsType[*disk.ColdRead](err)
	switch {
	case waits && u.current != nil && u.current.givesUp():
		u.awaitOrDeny(miss)
		waits = false
	case waits:
		u.rest(shipEvery / 5)
	case err != nil:
		u.drop()
		u.fail(err)
	default:
		u.rest(pause)
	}
	u.setBusy(u.current != nil && !waits)
}

// awaitOrDeny goes on once every copy has been asked for the bytes that a read has missed.
func (u *uploader) awaitOrDeny(miss *disk.ColdRead) {
	current := u.current
	u.Replica.AwaitCold(miss, 6*u.Options.Round, func(fetched bool) {
		u.loop.Post(func() {
			if !fetched {
				u.Log.Warn("no copy gives part of an old file, so the vault lists it as lost", "file", miss.Path, "offset", miss.Offset)
				current.denied = *miss
			}
			u.rest(soon)
		})
	})
}

func (u *uploader) setBusy(busy bool) {
	if _, failing := u.troubles.Load(u.name); busy && !failing {
		u.busyAt.Store(new(u.Runtime.Now()))
	} else {
		u.busyAt.Store(nil)
	}
}

// uploading reports whether the job is getting further. One step may list a large vault or send an extent to a slow one,
// and a successor would be no quicker. So a step is given a minute, as long as the vault answers.
func (u *uploader) uploading(now time.Duration, reaches bool) bool {
	stepped, busy := u.steppedAt.Load(), u.busyAt.Load()
	return stepped != nil && now < *stepped+u.Options.Round || busy != nil && reaches && now < *busy+6*u.Options.Round
}

// look finds out whether this replica sees the same vault as the leader.
func (u *uploader) look(v *View) error {
	vault, err := u.open()
	if err == nil {
		err = u.compareLosses(v)
	}
	if err != nil || !v.shipping() || !v.State.Whole() || v.Leading {
		return err
	}
	names, err := vault.listSnapshots(v.Lineage)
	if err == nil && !slices.ContainsFunc(names, func(n SnapshotName) bool { return n.Upload >= v.State.Snapshots[len(v.State.Snapshots)-1].Upload }) {
		return fmt.Errorf("%s lacks the outpost's snapshots here; every replica must reach the same vault", vault)
	}
	return err
}

func (u *uploader) compareLosses(v *View) error {
	lacked := u.Replica.Lacked()
	if len(lacked) > 0 {
		if err := u.losses.follow(u.site, v); err != nil {
			return err
		}
	}
	u.lacksOnlyLost.Store(len(lacked) > 0 && !slices.ContainsFunc(lacked, func(f transfer.File) bool { return !u.losses.Has(&f, 0, f.Size) }))
	return nil
}

// begin starts an upload once this replica's state explains the vault. It can't leave that to the leader, which may not have looked yet:
// a snapshot from old disks would be the newest, and a restore would take it. A replica that merely lags passes when it has caught up.
func (u *uploader) begin(v *View) (err error) {
	if u.found == nil {
		if u.found, err = u.gather(v.Lineage, confirmed(v)); err != nil {
			return err
		}
	}
	if !u.found.recorded[v.Lineage] { // the vault is new, and the leader must first give it the outpost's takeovers
		u.found = nil
		return nil
	}
	if now := u.Replica.View(); !now.shipping() || now.Lineage != v.Lineage || u.found.difference(&now) != "" {
		return nil
	}
	s, vault := &v.State, u.found.vault
	plan := uploadPlan{lineage: v.Lineage, number: s.Upload.Number, trustOrigin: !u.doubted, trustShards: s.Damage == nil && len(s.Snapshots) > 0, extentBytes: u.Options.ExtentBytes}
	for _, kept := range s.Snapshots {
		plan.bases = append(plan.bases, snapshotName(v.Lineage, kept))
	}
	if s.Damage != nil {
		plan.avoid = s.Damage.Extents
	}
	if len(plan.bases) == 0 {
		if plan.bases, err = vault.foreignBases(*s.Lineage); err != nil {
			return err
		}
	}
	if v.ListsLosses {
		if plan.word, err = vault.lastWord(); err != nil {
			return err
		}
	}
	held, _ := u.Replica.HoldSnapshot()
	if held == nil { // it is being replaced, or the replica's scrub will find the damage
		return nil
	}
	now := u.Replica.View()
	if held.Point.Index < s.Wanted() || !now.Open || now.Lineage != v.Lineage {
		return held.Close()
	}
	u.addTables(held, &now, vault)
	if u.current, err = vault.newUpload(plan, held); err != nil {
		_ = held.Close()
	}
	return err
}

func (u *uploader) advance() error {
	before := u.current.sent
	done, err := u.current.step()
	if err != nil {
		u.doubted = u.doubted || damaged(err)
		return err
	}
	u.steppedAt.Store(new(u.Runtime.Now()))
	if u.current.sent > before {
		u.mended()
	}
	if done {
		u.sent, u.sentAt, u.doubted = u.current.number, u.Runtime.Now(), false
		u.drop()
	}
	return nil
}

// drop lets go of the snapshot's files, which the replica may have deleted. What has been sent is not sent again.
func (u *uploader) drop() {
	if u.current != nil {
		_ = u.current.held.Close() // they were only read
	}
	u.found, u.current = nil, nil
}
