package streamstore

import (
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/storage/block"
)

func mustHave(t *testing.T, what string, v *View, want *truth) {
	t.Helper()
	var got []entry.Entry
	check(t, v.Scan(want.id, entry.Range{First: 1, Last: v.Count(want.id)}, func(entries []entry.Entry) { got = append(got, entries...) }))
	c, err := v.Chain(want.id, want.count())
	check(t, err)
	if !slices.Equal(got, want.entries) || c != want.chain(want.count()) {
		t.Fatalf("%s: %d entries with the chain %x, want %d with %x", what, len(got), c, want.count(), want.chain(want.count()))
	}
	account := want.entries[len(want.entries)/2].From
	var posted []entry.Entry
	for m, err := range v.Postings(want.id, account, everything, false) {
		check(t, err)
		posted = append(posted, m.Entry)
	}
	if !slices.Equal(posted, slices.DeleteFunc(got, func(e entry.Entry) bool { return e.From != account && e.To != account })) {
		t.Fatalf("%s: the index by account is wrong", what)
	}
}

func TestRewindLeavesOldViewsAndCheckpointsWhole(t *testing.T) {
	longtest.Slow(t)
	before := truths()[1]
	for name, count := range map[string]entry.Number{
		"to nothing":               0,
		"within the first block":   77,
		"to the end of a segment":  lastOf(5),
		"to the end of a run":      lastOf(8),
		"to the start of an epoch": lastOf(15) + 5,
		"within a modeled run":     lastOf(18) + 2000,
		"within the tail":          before.count() - 1,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entries := slices.Clone(before.entries)
			for i := range entries[count:] {
				entries[int(count)+i].Amount++
			}
			after := newTruth(before.id, entries)
			give := func(s *Store, all *truth) {
				in := offer(t, s, append(slices.Clone(all.blocks), all.plain(firstOf(uint64(len(all.blocks))), all.count()))...)
				if len(in.Forks) > 0 {
					t.Fatal(in.Forks)
				}
			}
			fs := vfs.NewCrashableMem()
			s := open(t, fs, small, nil)
			give(s, before)
			old, oldManifest := s.View(), save(t, s)

			check(t, s.Rewind(before.id, count))
			if v := s.View(); v.Count(before.id) != count || count > 0 && v.LastStamp(before.id) != entries[count-1].Stamp {
				t.Fatalf("%d entries are left", v.Count(before.id))
			}
			if count%block.Size != 0 { // a coded block is taken only whole
				offer(t, s, after.plain(count+1, after.count()))
			}
			give(s, after)
			settle(t, s)
			mustHave(t, "the new view", s.View(), after)
			mustHave(t, "the old view", old, before)

			c := s.Checkpoint()
			manifest, files, err := c.Save()
			check(t, err)
			mustHave(t, "the old checkpoint", open(t, fs.CrashClone(vfs.CrashCloneCfg{}), small, oldManifest).View(), before)
			check(t, c.Release())
			mustHave(t, "the new checkpoint", open(t, fs.CrashClone(vfs.CrashCloneCfg{}), small, manifest).View(), after)
			mustHave(t, "the old view, once its files are deleted", old, before)
			if names, _ := fs.List(testDir); len(names) != len(files) {
				t.Fatalf("the folder has %v, and the checkpoint needs %v", names, files)
			}
			check(t, scrubAll(s))
		})
	}
}

func TestRewindReportsDamageInWhatItCopies(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, small, nil)
	s.Append(0, truths()[0].entries[:5*block.Size])
	settle(t, s)
	f, err := fs.OpenReadWrite(fs.PathJoin(testDir, segmentName(0, 0, 0)), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = io.NewOffsetWriter(f, 500).Write([]byte("damage"))
	check(t, err)
	if s.Rewind(0, 4*block.Size) == nil {
		t.Fatal("the damage was copied under a new checksum")
	}
}
