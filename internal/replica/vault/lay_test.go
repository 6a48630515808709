package vault

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// drawn is a lineage in a vault. An object is a string with a letter for each entry, after a space for each earlier index
// from 1. A * is a change of members, and a . is an empty entry.
type drawn struct {
	parting   uint64
	snapshots []uint64
	// damaged has more snapshots, whose manifests are.
	damaged []uint64
	log     []string
	tail    string
}

func drawnEntries(object string) (first, last uint64, entries []*pb.Entry) {
	letters := strings.TrimLeft(object, " ")
	for _, letter := range []byte(letters) {
		e := &pb.Entry{Term: new(uint64(1)), Data: []byte{letter}}
		switch letter {
		case '*':
			e.Type = pb.EntryConfChange.Enum()
		case '.':
			e.Data = nil
		}
		entries = append(entries, e)
	}
	return uint64(len(object) - len(letters) + 1), uint64(len(object)), entries
}

// put stores the lineage as the child of the one with the id before.
func (d drawn) put(v *Vault, id uint64) error {
	l := Lineage{ID: id}
	if id > 0 {
		l.Parent = &Parting{Lineage: id - 1, Index: d.parting}
	}
	errs := []error{v.putLineage(l, 1)}
	for _, index := range d.snapshots {
		_, err := v.putJSON(SnapshotName{Lineage: id, Upload: index, Index: index}.String(), &manifest{Term: 1, Files: []file{{}}})
		errs = append(errs, err)
	}
	for _, index := range d.damaged {
		errs = append(errs, v.put(SnapshotName{Lineage: id, Upload: index, Index: index}.String(), []byte("not what was sent")))
	}
	for _, object := range d.log {
		first, last, entries := drawnEntries(object)
		_, err := v.putEntries(logName{lineage: id, mark: mark{Index: last}, first: first, last: last}.String(), entries)
		errs = append(errs, err)
	}
	if first, last, entries := drawnEntries(d.tail); d.tail != "" {
		_, err := v.putEntries(tailName{id, raftlog.Point{Term: 1, Index: last}, raftlog.Point{Term: 1, Index: first - 1}}.String(), entries)
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// commands is a layer that keeps the letters of the commands.
type commands struct {
	discard
	letters []byte
}

func (c *commands) Append(entries []*pb.Entry, _ bool) error {
	for _, e := range entries {
		if e.GetType() == pb.EntryNormal {
			c.letters = append(c.letters, e.Data...)
		}
	}
	return nil
}

func TestALineageWithNoSnapshotIsReadOnTopOfItsAncestors(t *testing.T) {
	at := func(indexes ...uint64) []uint64 { return indexes }
	log := func(objects ...string) []string { return objects }
	for name, c := range map[string]struct {
		lineages []drawn
		want     string
		err      error
	}{
		"its log follows the snapshot": {want: "cd", lineages: []drawn{
			{snapshots: at(2)},
			{parting: 2, log: log("  cd")}}},
		"the parent's log is the bridge": {want: "bcdXY", lineages: []drawn{
			{snapshots: at(1), log: log(" bc", "   d", "    efgh")},
			{parting: 4, log: log("    XY")}}},
		"its only snapshot is damaged": {want: "bcXY", lineages: []drawn{
			{snapshots: at(1), log: log(" bc")},
			{parting: 3, damaged: at(4), log: log("   XY")}}},
		"two ancestors make the bridge": {want: "bcMNXY", lineages: []drawn{
			{snapshots: at(1), log: log(" bc", "   de")},
			{parting: 3, log: log("   MN", "     O")},
			{parting: 5, log: log("     XY")}}},
		"an object of the bridge goes on past the parting": {want: "bcX", lineages: []drawn{
			{snapshots: at(1), log: log(" bcdef")},
			{parting: 3, log: log("  cX")}}},
		"a later snapshot is past the parting": {want: "bcXY", lineages: []drawn{
			{snapshots: at(1, 4), log: log(" bc", "   d")},
			{parting: 3, log: log("   XY")}}},
		"the restore has blanked a change of members": {want: "bdX", lineages: []drawn{
			{snapshots: at(1), log: log(" b*d")},
			{parting: 4, log: log("  .dX")}}},
		"the parent's tail is not the child's": {want: "bc", lineages: []drawn{
			{snapshots: at(1), log: log(" bc"), tail: "   de"},
			{parting: 3, log: log("  c")}}},
		"the child's tail is": {want: "bcXY", lineages: []drawn{
			{snapshots: at(1), log: log(" bc")},
			{parting: 3, log: log("   X"), tail: "    Y"}}},
		"the bridge has a gap": {err: ErrNoSnapshot, lineages: []drawn{
			{snapshots: at(1), log: log(" b", "   d")},
			{parting: 4, log: log("    X")}}},
		"its log begins after the parting": {err: ErrNoSnapshot, lineages: []drawn{
			{snapshots: at(1, 4), log: log(" bcd")},
			{parting: 3, log: log("    Y")}}},
		"they differ before the parting": {err: ErrForked, lineages: []drawn{
			{snapshots: at(1), log: log(" bcd")},
			{parting: 4, log: log("  CdX")}}},
		"a command stands where members were changed": {err: ErrForked, lineages: []drawn{
			{snapshots: at(1), log: log(" b*d")},
			{parting: 4, log: log("  cdX")}}},
	} {
		t.Run(name, func(t *testing.T) {
			v, err := Create(Folder(vfs.NewMem(), "/vault"), Owner{Network: "net", Genesis: 1, Outpost: "mars"}, KindVault)
			for id, l := range c.lineages {
				if err = errors.Join(err, l.put(v, uint64(id))); err != nil {
					t.Fatal(err)
				}
			}
			var got commands
			_, err = v.alone().read(context.Background(), uint64(len(c.lineages)-1), true, func(raftlog.Point) (layer, error) { return &got, nil })
			if !errors.Is(err, c.err) || err == nil && string(got.letters) != c.want {
				t.Errorf("got %q and %v, want %q and %v", got.letters, err, c.want, c.err)
			}
		})
	}
}

func TestACommandSumLeavesOutOnlyChangesOfMembers(t *testing.T) {
	sum := func(term uint64, kind pb.EntryType, data string) uint64 {
		return commandSum(&pb.Entry{Term: &term, Type: &kind, Data: []byte(data)})
	}
	change, command := sum(1, pb.EntryConfChange, "a"), sum(1, pb.EntryNormal, "a")
	if change != sum(1, pb.EntryNormal, "") {
		t.Error("a change of members differs from its blank")
	}
	if change == command || change == sum(2, pb.EntryConfChange, "a") || command == sum(2, pb.EntryNormal, "a") || command == sum(1, pb.EntryNormal, "b") {
		t.Error("entries with other terms or commands have one sum")
	}
}
