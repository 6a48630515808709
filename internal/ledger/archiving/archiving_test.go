package archiving

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledger/part"
)

func TestOnlyPinnedFilesOfAWholeArchiveMayLeave(t *testing.T) {
	var s State
	for i, step := range []struct {
		Command
		stale, refused bool
	}{
		{Command{Pin: []uint64{1}}, false, true},
		{Command{Whole: "first"}, false, false},
		{Command{Verify: true}, false, true},
		{Command{Pin: []uint64{1}}, false, false},
		{Command{Doubt: true}, false, false},
		{Command{Verify: true}, false, true},
		{Command{Whole: "second"}, false, false},
		{Command{Pin: []uint64{2, 3}}, false, false},
		{Command{Verify: true}, true, true},
		{Command{Verify: true}, false, false},
	} {
		before := s.Hash()
		if step.After = s.Changed; step.stale {
			step.After--
		}
		err := s.Apply(part.Env{Index: uint64(i + 1)}, &step.Command)
		if errors.Is(err, ErrStale) != step.refused || (s.Hash() == before) != step.refused {
			t.Fatalf("step %d gave %v, and left %+v", i, err, s)
		}
	}
	var loaded State
	if err := loaded.Load(s.Freeze()()); err != nil || !reflect.DeepEqual(loaded, s) || !slices.Equal(s.Verified, []uint64{2, 3}) {
		t.Errorf("%+v was loaded as %+v: %v", s, loaded, err)
	}
}
