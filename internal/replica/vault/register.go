package vault

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

const (
	// takeoverShelf has each state of a lineage's takeover.Register, under the next serial number. A state is written only if its name
	// is free. So each was judged against the one before, and a write that arrives late fails. The shelf is never pruned.
	takeoverShelf = "takeovers/"
	// twinShelf has each state again, from the writer that got its name. The newest is needed just when no leader is left to mend it.
	twinShelf = "takeover-twins/"
)

// rivalWrites bounds how often an amendment starts over because another has taken its number.
const rivalWrites = 20

// register is one state of a lineage's takeovers. Serial number 0 is the empty one before the first.
type register struct {
	takeover.Register
	lineage, serial uint64
}

func (r *register) name(shelf string) string { return shelf + join(r.lineage, r.serial) }

// amend always writes, since only a write that succeeds proves that the state it read was the newest.
func (v *Vault) amend(lineage uint64, change func(*takeover.Register) error) error {
	r, err := v.findRegister(lineage)
	for try := 0; err == nil; try++ {
		if try == rivalWrites {
			return fmt.Errorf("other replicas keep writing to %s", v)
		}
		if err = v.readRegister(r); err == nil {
			err = change(&r.Register)
		}
		if err == nil {
			err = v.writeAfter(*r)
		}
		if !errors.Is(err, os.ErrExist) {
			return err
		}
		r.serial++
		err = v.seekNewest(r)
	}
	return err
}

// findRegister gives the newest state, unread.
func (v *Vault) findRegister(lineage uint64) (*register, error) {
	serials, err := list(v, takeoverShelf, join(lineage), "", func(text string) (serial uint64, ok bool) {
		ok = split(text, new(uint64), &serial)
		return serial, ok
	})
	if err != nil {
		return nil, err
	}
	r := &register{lineage: lineage, serial: slices.Max(append(serials, 0))}
	return r, v.seekNewest(r)
}

// seekNewest goes past the states that a listing may not show.
func (v *Vault) seekNewest(r *register) error {
	for {
		next := register{lineage: r.lineage, serial: r.serial + 1}
		err := v.store.Probe(v.root + next.name(takeoverShelf))
		if errors.Is(err, os.ErrNotExist) {
			err = v.store.Probe(v.root + next.name(twinShelf))
		}
		if errors.Is(err, os.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		*r = next
	}
}

// readRegister fills a state in from either of its objects. If neither is intact, the error is damage.
func (v *Vault) readRegister(r *register) error {
	err := v.readRegisterFrom(takeoverShelf, r)
	if damaged(err) {
		if twins := v.readRegisterFrom(twinShelf, r); !damaged(twins) {
			return twins
		}
	}
	return err
}

func (v *Vault) readRegisterFrom(shelf string, r *register) (err error) {
	if r.Register = (takeover.Register{}); r.serial > 0 {
		_, err = v.getJSON(r.name(shelf), &r.Register)
	}
	return err
}

// inspectRegister is readRegister, and also reports whether both objects are intact.
func (v *Vault) inspectRegister(r *register) (whole bool, err error) {
	if err = v.readRegisterFrom(twinShelf, r); err == nil {
		err = v.readRegisterFrom(takeoverShelf, r)
	}
	if !damaged(err) {
		return err == nil, err
	}
	return false, v.readRegister(r)
}

// salvageRegister fills a state that is lost in from the newest before it that is not.
func (v *Vault) salvageRegister(r *register) error {
	for earlier := *r; ; {
		earlier.serial--
		if err := v.readRegister(&earlier); !damaged(err) {
			r.Register = earlier.Register
			return err
		}
	}
}

// writeAfter writes a state under its next serial number, and fails with os.ErrExist if that is taken.
func (v *Vault) writeAfter(r register) error {
	r.serial++
	text, _ := json.Marshal(r.Register) // it has only numbers
	err := v.ProveCreate()
	if err == nil {
		err = v.checkInPlace()
	}
	if err == nil {
		err = v.store.Create(v.root+r.name(takeoverShelf), v.sealed(r.name(takeoverShelf), text))
	}
	if err == nil {
		err = v.store.Put(v.root+r.name(twinShelf), v.sealed(r.name(twinShelf), text))
	}
	if err != nil {
		return err
	}
	return v.checkInPlace()
}

func (v *Vault) sealed(name string, text []byte) []byte {
	return disk.Seal(append(v.begin(nil, name), text...), 0)
}

// errUnfit is in the error for a store in which no claim can stand.
var errUnfit = errors.New("so it can't decide between two buildings")

// ProveCreate fails unless the store refuses a name that is taken. Some S3 servers ignore the condition, and a server may be changed at any time.
func (v *Vault) ProveCreate() error {
	for range 2 {
		switch err := v.store.Create(v.root+takeoverShelf+"trial", []byte("This name is taken.\n")); {
		case errors.Is(err, os.ErrExist):
			return nil
		case errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrPermission): // as a share with no hard links answers
			return fmt.Errorf("%s refuses a conditional write (%w), %w", v, err, errUnfit)
		case err != nil:
			return err
		}
	}
	return fmt.Errorf("%s replaces an object when it is told not to, %w", v, errUnfit)
}
