package vault

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// takeoverShelf has each state of a lineage's takeover.Register, under the next serial number. A state is written only if its name
// is free. So each was judged against the one before, and a write that arrives late fails. The shelf is never pruned.
const takeoverShelf = "takeovers/"

// rivalWrites bounds how often an amendment starts over because another has taken its number.
const rivalWrites = 20

// Amend changes the register of a lineage's takeovers (R27), and calls done on any goroutine. It doesn't block.
func (k *Keeper) Amend(lineage uint64, a takeover.Amendment, done func(error)) {
	k.shipper.loop.Post(func() { done(k.amend(lineage, a)) })
}

func (s *site) amend(lineage uint64, a takeover.Amendment) error {
	v := s.Replica.View()
	if !v.Open {
		return errors.New("the replica has no data open to compare with the vault")
	}
	e, err := s.gather(lineage, confirmed(&v))
	if err == nil {
		err = e.emptied(&v)
	}
	if err == nil && a.Reaching != nil {
		err = e.reachedBy(*a.Reaching, &v)
	}
	if err != nil {
		return err
	}
	return e.vault.amend(lineage, a.Change)
}

// reachedBy refuses a log that lacks something which the vault has.
func (e *evidence) reachedBy(last raftlog.Point, v *View) error {
	if v.State.Ships(e.lineage) { // or else it may be a restore that has yet to be applied
		if later := e.laterLineage(v); later != "" {
			return fmt.Errorf("%w: %s", takeover.ErrRefused, later)
		}
	}
	lacks := e.head() > last.Index
	if !lacks && len(e.log) > 0 {
		entries, err := e.vault.getLog(slices.MaxFunc(e.log, func(a, b logName) int { return int(a.last - b.last) }))
		if err != nil {
			return err
		}
		lacks = last.Less(pointOf(entries[len(entries)-1]))
	}
	if lacks {
		return fmt.Errorf("%w: it has the log up to entry %d, which these disks lack, so they are from the past", takeover.ErrRefused, e.head())
	}
	return nil
}

// restate has the outpost's takeovers stand in the vault, and its aborted ones void, before anything is shipped. The vault may have been
// silent at the time, or be new. If another takeover stands there instead, the outpost halts.
func (s *shipper) restate(e *evidence, v *View) (ok bool) {
	if len(v.Takeovers) == 0 && len(v.Aborted) == 0 {
		return true
	}
	errStands := errors.New("nothing to write")
	err := e.vault.amend(v.Lineage, func(r *takeover.Register) error {
		switch voided := r.Void(v.Aborted...); {
		case !r.Claims.BeginWith(v.Takeovers):
			return r.Stand(v.Takeovers)
		case voided:
			return nil
		}
		return errStands // a later claim may yet be voided, and if it isn't the marks will show that
	})
	switch {
	case err == nil || errors.Is(err, errStands):
		return true
	case errors.Is(err, takeover.ErrRefused):
		s.guard.halt(fmt.Sprintf("its takeover was made without the vault, and %v", err))
		s.rest(0)
	default:
		s.abort(err)
	}
	return false
}

// amend always writes, since only a write that succeeds proves that the state it read was the newest.
func (v *Vault) amend(lineage uint64, change func(*takeover.Register) error) error {
	serials, err := list(v, takeoverShelf, join(lineage), "", func(text string) (serial uint64, ok bool) {
		ok = split(text, new(uint64), &serial)
		return serial, ok
	})
	if err != nil {
		return err
	}
	name := func(serial uint64) string { return takeoverShelf + join(lineage, serial) }
	last := slices.Max(append(serials, 0))
	for range rivalWrites {
		for ; err == nil; last++ { // the listing may be out of date
			err = v.store.Probe(v.root + name(last+1))
		}
		if last--; !errors.Is(err, os.ErrNotExist) {
			return err
		}
		var r takeover.Register
		if last > 0 {
			if _, err := v.getJSON(name(last), &r); err != nil {
				return err
			}
		}
		if err := change(&r); err != nil {
			return err
		}
		text, _ := json.Marshal(r) // it has only numbers
		if err = v.ProveCreate(); err == nil {
			err = v.create(name(last+1), text)
		}
		if !errors.Is(err, os.ErrExist) {
			return err
		}
		last, err = last+1, nil
	}
	return fmt.Errorf("other replicas keep writing to %s", v)
}

// create is putJSON for a name that must be free.
func (v *Vault) create(name string, text []byte) error {
	err := v.checkInPlace()
	if err == nil {
		err = v.store.Create(v.root+name, disk.Seal(append(v.begin(nil, name), text...), 0))
	}
	if err != nil {
		return err
	}
	return v.checkInPlace()
}

// ProveCreate fails unless the store refuses a name that is taken. Some S3 servers ignore the condition, and a server may be changed at any time.
func (v *Vault) ProveCreate() error {
	for range 2 {
		if err := v.store.Create(v.root+takeoverShelf+"trial", []byte("This name is taken.\n")); errors.Is(err, os.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("%s replaces an object when it is told not to, so it can't decide between two buildings", v)
}
