package copies

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Read describes the data of the outpost home in dir, from its snapshot and its log alone. Nothing may be writing there.
func Read(fs vfs.FS, dir, name string, home entry.Outpost) (_ *Copy, err error) {
	c, survey := &Copy{Name: name}, ledger.Survey{Home: home}
	c.Commit, err = raftgroup.Outline(fs, dir, func(term uint64, s *raftgroup.Snapshot) error {
		if s != nil {
			c.Base = s.Index
		}
		err := survey.Snapshot((*ledger.Snapshot)(s))
		c.Log = []Mark{{Term: term, Reading: survey.Reading}}
		return err
	}, func(term uint64, command []byte) (err error) {
		m := Mark{Term: term, Sum: xxh3.Hash(command) | 1}
		if len(command) > 0 {
			m.Requested, err = survey.Command(command)
		}
		m.Reading = survey.Reading
		c.Log = append(c.Log, m)
		return err
	})
	c.Descent = survey.Descent()
	return c, err
}

// Genesis is the copy that every outpost has: the opening balances, and no command.
func Genesis(name string) *Copy { return &Copy{Name: name, Log: []Mark{{}}} }
