package backup

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/folder"
)

// SeenCopy is one of the copies that a restore has read.
type SeenCopy struct {
	Name   string    `json:"name"`
	MadeAt time.Time `json:"made_at"`
	Term   uint64    `json:"term"`
	Index  uint64    `json:"index"`
	// Waiting says that it ends in a restore that had not been agreed, and Earlier that it is from before one that has been.
	Waiting bool `json:"waiting,omitempty"`
	Earlier bool `json:"earlier,omitempty"`
}

func describe(r *folder.Replica, c *copies.Copy) SeenCopy {
	return SeenCopy{Name: c.Name, MadeAt: r.DateOf(c), Term: c.Last().Term, Index: c.Last().Index, Waiting: c.Waiting}
}

// DescribeEnd says where a copy ends.
func DescribeEnd(at time.Time, term, index uint64) string {
	return fmt.Sprintf("as of %s, up to log entry %d of term %d", words.Time(at), index, term)
}

func (c SeenCopy) String() string {
	switch {
	case c.Name == folder.PeersName:
		return "the network's opening balances"
	case c.Waiting:
		return c.Name + ", which is in the middle of a restore, with all that other outposts have sent back"
	case c.Earlier:
		return c.Name + ", which is from before an earlier restore, so what only it has can't be kept"
	}
	return c.Name + ", " + DescribeEnd(c.MadeAt, c.Term, c.Index)
}

// Report is what a restore has done.
type Report struct {
	// Backup names the copy that the restore begins with, unless that is the genesis.
	Backup  string     `json:"backup,omitempty"`
	Outpost string     `json:"outpost"`
	MadeAt  time.Time  `json:"made_at,omitzero"`
	Index   uint64     `json:"index"`
	Replica string     `json:"replica"`
	Others  []SeenCopy `json:"other_copies,omitempty"`
	OldData string     `json:"old_data,omitempty"`
	Earlier []string   `json:"earlier_old_data,omitempty"`
	// ToCompare names the other copies that may have what the restore did not keep.
	ToCompare []string `json:"to_compare,omitempty"`
	Tokens

	// Source is the copy that it began with.
	Source SeenCopy `json:"-"`
	// Dir is the restored replica's folder.
	Dir string `json:"-"`
}

func newReport(r *folder.Replica, set *folder.Copies, choice copies.Choice) *Report {
	report := &Report{Outpost: r.Network.Name(r.Home), Replica: r.Name(), Earlier: r.OldData(), Dir: r.Dir}
	// The vault keeps its earlier lineages for good, and the restores that left them behind have named them already. The genesis has no payments.
	late := slices.DeleteFunc(slices.Clone(choice.Earlier), func(name string) bool {
		return name == folder.PeersName || strings.HasPrefix(name, folder.VaultName+":")
	})
	report.ToCompare = slices.DeleteFunc(slices.Concat(set.GivenUp, late), func(name string) bool { return name == r.DataDir || slices.Contains(report.Earlier, name) })
	for _, c := range set.All {
		seen := describe(r, c)
		seen.Earlier = slices.Contains(choice.Earlier, c.Name)
		switch {
		case c == choice.Copy:
			report.Source = seen
		case c.Name != folder.PeersName:
			report.Others = append(report.Others, seen)
		}
	}
	if s := report.Source; s.Name != folder.PeersName {
		report.Backup, report.MadeAt, report.Index = s.Name, s.MadeAt, s.Index
	}
	return report
}

// FollowSetAside names a folder that has now moved by its new path, and also the data that a replica had set aside within it, since no alarm does so any more.
func (report *Report) FollowSetAside(from, to string) {
	for i, name := range report.ToCompare {
		if name == from && to != "" {
			report.ToCompare[i] = to
		}
	}
	for _, moved := range folder.SetAsideIn(to) {
		was := filepath.Join(from, filepath.Base(moved))
		report.ToCompare = append(slices.DeleteFunc(report.ToCompare, func(name string) bool { return name == was }), moved)
	}
}

// OthersRead has a line for each of Others.
func (report *Report) OthersRead() (text string) {
	for _, c := range report.Others {
		text += fmt.Sprintf("It has also read %s.\n", c)
	}
	return text
}
