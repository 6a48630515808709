package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// Across a leap of terms (disktrust/leap.go), a replica gives up only the entries that the group shows that it has.
// Otherwise it moves its data aside and rejoins. journal/outlines.md has the argument.

const (
	// SetAsideName is the folder, inside the replica's own, of the data that it has moved aside. Further ones add "-2" and so on.
	SetAsideName = "set-aside"
	// settingAsideName is that folder until all the data is in it.
	settingAsideName = SetAsideName + ".part"
)

var errUnproved = errors.New("the other replicas went on without this disk, and can't show that they have all its entries")

// has reports whether the outlined log has an entry, and so all those before it.
func (t Terms) has(p raftlog.Point) bool {
	return slices.ContainsFunc(t, func(s Span) bool { return s.Term == p.Term && s.Last >= p.Index })
}

// tip is the end of a log that its group may replace.
type tip struct {
	raftlog.Point
	// outdated says that it may have been left by a release before format 5, which went on without a disk and made no leap.
	outdated bool
}

func (r *replica) tip() tip {
	if r.g.takeover.pair != nil { // whoever the pair elects has every committed entry, in spite of the leap
		return tip{}
	}
	last := r.log.Last()
	return tip{last, last == r.openedEnd && r.g.config.FoundedBeforeLeaps && !r.termsStored}
}

// mayLose reports whether a log may have committed entries that the group lacks, given the group's term and what it has shown of its log.
func (t tip) mayLose(term uint64, shown Terms) bool {
	// An ordinary election after the last entry has decided its fate.
	followed := slices.ContainsFunc(shown, func(s Span) bool { return s.Term > t.Term && !disktrust.LeapBetween(s.Term, t.Term) })
	return t.Index > 0 && (t.outdated || disktrust.LeapBetween(t.Term, term) && !followed) && !shown.has(t.Point)
}

// replacesUnproved reports whether an append would replace entries that may have been committed.
func (r *replica) replacesUnproved(m *pb.Message) bool {
	last := r.tip()
	if !last.mayLose(m.GetTerm(), nil) || !r.log.Has(raftlog.Point{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		return false
	}
	for _, e := range m.Entries {
		if own, held := r.log.Term(e.GetIndex()); held && own != e.GetTerm() {
			return last.mayLose(m.GetTerm(), Terms{{Term: e.GetTerm()}})
		}
	}
	return false
}

func (f folder) has(name string) bool {
	_, err := f.fs.Stat(f.path(name))
	return !errors.Is(err, os.ErrNotExist)
}

// IsSetAside reports whether a name is one that moveAside gives.
func IsSetAside(name string) bool {
	return name == SetAsideName || strings.HasPrefix(name, SetAsideName+"-")
}

// AllSetAside gives the folders of the data that a replica has moved aside.
func AllSetAside(fs vfs.FS, dir string) (paths []string) {
	names, _ := fs.List(dir) // a missing folder has none
	slices.Sort(names)
	for _, name := range names {
		if IsSetAside(name) {
			paths = append(paths, fs.PathJoin(dir, name))
		}
	}
	return paths
}

// SetAside gives the first of those, or "" if there is none.
func SetAside(fs vfs.FS, dir string) string { return cmp.Or(AllSetAside(fs, dir)...) }

// moveAside moves the replica's data to a new folder. After a crash it finishes what it began.
func (f folder) moveAside() error {
	taken, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	name := SetAsideName
	for n := 2; slices.Contains(taken, name); n++ {
		name = fmt.Sprint(SetAsideName, "-", n)
	}
	to := folder{f.fs, f.path(settingAsideName)}
	states, err := f.states()
	if err = errors.Join(err, disk.MakeDir(f.fs, to.dir)); err != nil {
		return err
	}
	for _, path := range append([]string{f.path(identityName), f.path(logEndName), f.path(snapshotName), f.path(logName)}, states...) {
		if err := f.fs.Rename(path, to.path(f.fs.PathBase(path))); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(disk.SyncDir(f.fs, to.dir), disk.SyncDir(f.fs, f.dir)); err != nil {
		return err
	}
	return errors.Join(f.fs.Rename(to.dir, f.path(name)), disk.SyncDir(f.fs, f.dir))
}
