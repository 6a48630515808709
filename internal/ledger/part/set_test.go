package part_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
)

type note struct{ Text string }

func (n *note) Apply(_ part.Env, c *note) error { *n = *c; return nil }
func (n *note) Restore(part.Env)                {}

// tape is a part with an encoding of its own.
type tape struct{ data []byte }

func (t *tape) Apply(_ part.Env, c *note) error { t.data = append(t.data, c.Text...); return nil }
func (t *tape) Restore(part.Env)                { t.data = nil }
func (t *tape) Load(data []byte) error          { t.data = slices.Clone(data); return nil }

func (t *tape) Hash() uint64 {
	if len(t.data) == 0 {
		return 0
	}
	return xxh3.Hash(t.data)
}

func (t *tape) Freeze() func() []byte {
	frozen := slices.Clip(t.data)
	return func() []byte { return frozen }
}

var (
	notes = part.Define[note, note]("note")
	tapes = part.Define[tape, note]("tape")
)

func apply(t *testing.T, s *part.Set, commands ...*part.Command) *part.Set {
	t.Helper()
	for _, c := range commands {
		do, err := s.Decode(c)
		if err == nil {
			err = do(part.Env{})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return s
}

// freeze is Freeze with the encoding's bytes.
func freeze(t *testing.T, s *part.Set) func() []byte {
	encode, thaw := s.Freeze()
	return func() (data []byte) {
		defer thaw()
		stream, err := encode()
		if err == nil {
			data, err = wire.Append(nil, stream.Write)
		}
		if err != nil || len(data) != stream.Len {
			t.Fatalf("it wrote %d bytes of %d: %v", len(data), stream.Len, err)
		}
		return data
	}
}

func TestASnapshotHasThePartsAsTheyWereFrozen(t *testing.T) {
	s := apply(t, part.NewSet([]part.Kind{notes, tapes}), notes.Command(note{"a"}), tapes.Command(note{"b"}))
	hashes, encode := s.AppendHashes(nil), freeze(t, s)
	apply(t, s, notes.Command(note{"later"}), tapes.Command(note{"later"}))

	opened := part.NewSet([]part.Kind{tapes, notes})
	if err := opened.Load(encode()); err != nil {
		t.Fatal(err)
	}
	if notes.In(opened).Text != "a" || string(tapes.In(opened).data) != "b" {
		t.Errorf("it has %v and %q", notes.In(opened), tapes.In(opened).data)
	}
	if !bytes.Equal(opened.AppendHashes(nil), hashes) || bytes.Equal(s.AppendHashes(nil), hashes) {
		t.Error("the hashes don't follow the state alone")
	}
}

func TestListingAnEmptyPartChangesNothing(t *testing.T) {
	for _, first := range []part.Kind{notes, tapes} {
		command := &part.Command{Name: first.Name(), Body: []byte(`{"Text":"a"}`)}
		few, all := apply(t, part.NewSet([]part.Kind{first}), command), apply(t, part.NewSet([]part.Kind{notes, tapes}), command)
		if !bytes.Equal(few.AppendHashes(nil), all.AppendHashes(nil)) || !bytes.Equal(freeze(t, few)(), freeze(t, all)()) {
			t.Errorf("an empty part beside %s shows", first.Name())
		}
	}
}

type laterNote struct{ Text, Colour string }

func (n *laterNote) Apply(_ part.Env, c *laterNote) error { *n = *c; return nil }
func (n *laterNote) Restore(part.Env)                     {}

func TestALaterReleasesSnapshotNeedsAnUpgrade(t *testing.T) {
	for _, name := range []string{"note", "another"} {
		later := part.Define[laterNote, laterNote](name)
		snapshot := freeze(t, apply(t, part.NewSet([]part.Kind{later}), later.Command(laterNote{"a", "red"})))()
		if err := part.NewSet([]part.Kind{notes}).Load(snapshot); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("with the part %q: %v", name, err)
		}
		if err := part.NewSet([]part.Kind{later}).Load(snapshot[:len(snapshot)-1]); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("cut short: %v", err)
		}
	}
}
