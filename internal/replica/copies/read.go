package copies

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Read describes the data of the outpost home in dir, from its snapshot and its log alone. Nothing may be writing there.
func Read(fs vfs.FS, dir, name string, home entry.Outpost) (_ *Copy, err error) {
	c, survey := &Copy{Name: name}, ledger.Survey{Home: home}
	var committed *Copy // the log up to the next restore, without any tail
	tailMark := ledger.TailMark()
	c.Commit, err = raftgroup.Outline(fs, dir, func(term uint64, s *raftgroup.Snapshot) error {
		if s != nil {
			c.Base = s.Index
		}
		err := survey.Snapshot((*ledger.Snapshot)(s))
		c.Log = []Mark{{Term: term, Reading: survey.Reading}}
		c.Confirmed = survey.Shipping.Confirmed
		for _, mark := range survey.Shipping.Marks {
			c.Unconfirmed = append(c.Unconfirmed, mark.Index)
		}
		return err
	}, func(term uint64, command []byte) (err error) {
		var is ledger.Surveyed
		waited := survey.Recovering()
		if len(command) > 0 {
			is, err = survey.Command(command)
		}
		if committed == nil && (is.Restores || bytes.Equal(command, tailMark)) {
			committed = new(*c)
			committed.Commit, committed.Origin = c.Last().Index, nil
		}
		if is.Restores {
			if !waited {
				c.Origin = committed
			}
			committed = nil
		}
		c.Log = append(c.Log, Mark{Term: term, Sum: xxh3.Hash(command) | 1, Reading: survey.Reading, Requested: is.Requested})
		if is.Restores {
			c.Shipped = nil
		} else if is.Marks {
			c.Shipped = append(c.Shipped, c.Last().Index)
		}
		return err
	})
	if err == nil {
		c.Terms, err = raftgroup.CommittedTerms(fs, dir)
	}
	c.Descent = survey.Descent()
	return c, err
}

// Genesis is the copy that every outpost has: the opening balances, and no command.
func Genesis(name string) *Copy { return &Copy{Name: name, Log: []Mark{{}}} }
