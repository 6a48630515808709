package shipping_test

import (
	"errors"
	"reflect"
	"testing"

	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/ledger/shipping"
)

// log applies commands at rising indexes.
type log struct {
	shipping.State
	t     *testing.T
	index uint64
}

func begun(t *testing.T) *log {
	l := &log{t: t}
	l.commit(shipping.Command{Begin: &shipping.Lineage{ID: 7}})
	return l
}

func (l *log) commit(c shipping.Command) uint64 {
	l.t.Helper()
	l.index++
	if err := l.Apply(part.Env{Index: l.index, Digest: 100 + l.index}, &c); err != nil {
		l.t.Fatal(err)
	}
	return l.index
}

func (l *log) refuses(c shipping.Command) {
	l.t.Helper()
	before := l.State
	if err := l.Apply(part.Env{Index: l.index + 1}, &c); !errors.Is(err, shipping.ErrStale) || !reflect.DeepEqual(l.State, before) {
		l.t.Errorf("%+v gave %v, and left %+v", c, err, l.State)
	}
}

func adopt(upload, index uint64) shipping.Command {
	return shipping.Command{Adopt: &shipping.Adopt{Snapshot: shipping.Snapshot{Upload: upload, Index: index}}}
}

func TestMarksAreKeptUntilALaterOneIsConfirmed(t *testing.T) {
	l := begun(t)
	l.commit(shipping.Command{Mark: &shipping.Progress{}})
	second := l.commit(shipping.Command{Mark: &shipping.Progress{}})
	copied := l.State
	third := l.commit(shipping.Command{Mark: &shipping.Progress{Confirmed: second}})
	if want := []shipping.Mark{{Index: second, Digest: 100 + second}, {Index: third, Digest: 100 + third}}; !reflect.DeepEqual(l.Marks, want) || l.Confirmed != second {
		t.Errorf("it has %+v, confirmed to %d", l.Marks, l.Confirmed)
	}
	if len(copied.Marks) != 2 || copied.Marks[1].Index != second {
		t.Errorf("an earlier copy has changed to %+v", copied.Marks)
	}
}

// An upload that was given up may have relied on files that have been deleted since.
func TestOnlyTheCurrentUploadIsAdopted(t *testing.T) {
	l := begun(t)
	l.commit(shipping.Command{Reassign: &shipping.Reassign{Number: 1, Slot: 2}})
	l.refuses(adopt(1, 10))
	l.refuses(shipping.Command{Reassign: &shipping.Reassign{Number: 1}})
	for upload := uint64(2); upload <= 4; upload++ {
		l.commit(adopt(upload, 10*upload))
	}
	l.refuses(adopt(5, 39))
	if len(l.Snapshots) != 2 || l.Snapshots[0].Index != 40 || l.Upload != (shipping.Upload{Number: 5, Slot: 2}) {
		t.Errorf("it keeps %+v, and awaits %+v", l.Snapshots, l.Upload)
	}
}

func TestAGapOrDamageLastsUntilASnapshotCoversIt(t *testing.T) {
	l := begun(t)
	l.commit(adopt(1, 10))
	l.commit(shipping.Command{Mark: &shipping.Progress{From: 30}})
	if l.commit(adopt(2, 20)); l.Whole() || l.Wanted() != 30 {
		t.Errorf("with a gap, it wants a snapshot at %d", l.Wanted())
	}
	l.commit(adopt(3, 30))
	if l.commit(shipping.Command{Reassign: &shipping.Reassign{Number: 4, Damage: &shipping.Damage{What: "a bit"}}}); l.Whole() || l.Wanted() != 30 {
		t.Errorf("with damage, it wants a snapshot at %d", l.Wanted())
	}
	if l.commit(adopt(5, 30)); !l.Whole() || len(l.Snapshots) != 1 {
		t.Errorf("once mended, it keeps %+v", l.Snapshots)
	}
}

func TestAHaltAllowsNoDeletionUntilARestore(t *testing.T) {
	l := begun(t)
	l.commit(shipping.Command{Halt: "old disks"})
	l.refuses(adopt(1, 10))
	l.refuses(shipping.Command{Mark: &shipping.Progress{}})
	l.Restore(part.Env{Index: l.index})
	l.refuses(shipping.Command{Begin: &shipping.Lineage{ID: 7}})
	if l.commit(shipping.Command{Begin: &shipping.Lineage{ID: 8}}); !l.Ships(8) || l.Halt != "" {
		t.Errorf("after a restore it is %+v", l.State)
	}
}
