package sheaf

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/storage/block"
)

const shardSize = 64

// source gives each block some hundred shards of noise.
func source(seed byte) group.Source {
	return group.Source{ShardSize: shardSize, Buffer: new([]byte), Record: func(dst []byte, s entry.Outpost, first, _ entry.Number) ([]byte, entry.Number, error) {
		data := make([]byte, 20_000+int(block.Of(first))*777)
		_, _ = rand.NewChaCha8([32]byte{seed, byte(s), byte(block.Of(first))}).Read(data)
		return append(dst, data...), first + block.Size - 1, nil
	}}
}

func maker(t *testing.T, seed byte, position int) *Maker {
	var cells []group.Cell
	for s := range entry.Outpost(2) { // the first cell of each is too large for a group
		cells = append(cells, group.Grid{Most: 16}.Cut(group.Track{Stream: s}, spans.Set{{First: 1, Last: 19 * block.Size}})...)
	}
	m := NewMaker(vfs.NewMem(), "out", cells, position)
	for more := true; more; {
		var err error
		if more, err = m.Step(source(seed)); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

// holder has some data shards of each member.
type holder struct {
	has     map[group.Name][]bool
	foreign group.Name
	given   map[group.Name][]byte
}

func dataOf(m group.Name) []byte {
	s := source(1)
	_, _ = s.Survey(m.Cell)
	return *s.Buffer
}

func (h *holder) Has(m group.Name, _ int) (count int, which func(int) bool) {
	for _, has := range h.has[m] {
		if has {
			count++
		}
	}
	if count == 0 {
		return 0, nil
	}
	return count, func(i int) bool { return h.has[m][i] }
}

func (h *holder) Read(m group.Name, size int) ([]byte, func(int) bool) {
	count, which := h.Has(m, size)
	if count == 0 || m == h.foreign {
		return nil, nil
	}
	data := dataOf(m)
	for i, has := range h.has[m] {
		if !has {
			copy(data[i*size:], "whatever was in the buffer")
		}
	}
	return data, which
}

func (h *holder) Give(m group.Name, _ int, data []byte) { h.given[m] = slices.Clone(data) }

// partly holds the first member whole, none of the second, and the rest but for an outage. It returns how many shards it lacks.
func partly(s *Sheaf) (h *holder, lacks int) {
	h = &holder{has: map[group.Name][]bool{}, given: map[group.Name][]byte{}}
	for j, m := range s.Members {
		for i := range m.Shards {
			has := j == 0 || j > 1 && (i < m.Shards/3 || i > m.Shards/2)
			if h.has[m] = append(h.has[m], has); !has {
				lacks++
			}
		}
	}
	return h, lacks
}

// deliver passes on shards from each maker in turn, and loses a tenth.
func deliver(t *testing.T, store *Store, random *rand.Rand, makers ...*Maker) {
	for _, m := range makers {
		data, places, err := m.Shards(16, new([]byte))
		for i, place := range places {
			if random.IntN(10) > 0 {
				store.Add(place, data[i*shardSize:][:shardSize], 0)
			}
		}
		if err = errors.Join(err, store.Flush(1<<30)); err != nil {
			t.Fatal(err)
		}
	}
}

// decode delivers until the first pile has been decoded, and returns how much parity that took.
func decode(t *testing.T, store *Store, h *holder, makers ...*Maker) (parity int, err error) {
	random := rand.New(rand.NewPCG(1, 2))
	deliver(t, store, random, makers...)
	for p := store.Piles[0]; slices.Contains(store.Piles, p); parity = p.Parity {
		if whole, _ := p.Whole(h); whole {
			err = store.Decode(p, h)
		} else {
			deliver(t, store, random, makers...)
		}
	}
	return parity, err
}

func (h *holder) check(t *testing.T, s *Sheaf) {
	for _, m := range s.Members[1:] {
		if !bytes.Equal(h.given[m], dataOf(m)) {
			t.Errorf("%v came out wrong", m)
		}
	}
}

func TestTwoSendersMakeUpWhateverIsLackingThroughARestart(t *testing.T) {
	a, b, fs := maker(t, 1, 0), maker(t, 1, 65_000), vfs.NewMem()
	h, lacks := partly(a.Sheaf)
	store, random := Open(fs, "in", 0), rand.New(rand.NewPCG(3, 4))
	for range 50 {
		deliver(t, store, random, a, b)
	}
	had := store.Piles[0].Parity
	if store = Open(fs, "in", 0); store.Piles[0].Parity != had || a.Sheaf.Columns < 3 {
		t.Fatalf("a restart left %d of %d shards, in %d columns", store.Piles[0].Parity, had, a.Sheaf.Columns)
	}
	parity, err := decode(t, store, h, a, b)
	if h.check(t, a.Sheaf); err != nil || parity > lacks*104/100 {
		t.Errorf("%d shards made up for %d: %v", parity, lacks, err)
	}
	if names, _ := fs.List("in"); len(names) > 0 {
		t.Errorf("%v are left", names)
	}
}

func TestSendersWithOtherBytesAreNotMixed(t *testing.T) {
	a, b, store := maker(t, 1, 0), maker(t, 2, 0), Open(vfs.NewMem(), "in", 0)
	h, _ := partly(a.Sheaf)
	_, err := decode(t, store, h, a, b)
	if h.check(t, a.Sheaf); err != nil || len(store.Piles) != 1 {
		t.Errorf("%d piles are left: %v", len(store.Piles), err)
	}
}

func TestAMemberThatIsHeldInOtherBytesCountsAsLost(t *testing.T) {
	a := maker(t, 1, 0)
	h, lacks := partly(a.Sheaf)
	h.foreign = a.Sheaf.Members[0]
	parity, err := decode(t, Open(vfs.NewMem(), "in", 0), h, a)
	if h.check(t, a.Sheaf); err != nil || parity < lacks+h.foreign.Shards {
		t.Errorf("it took %d shards: %v", parity, err)
	}
}

func TestWrongParityGivesNoWrongMember(t *testing.T) {
	a := maker(t, 1, 0)
	_, _ = a.matrix.file.WriteAt([]byte("a bad sector"), a.ahead.at)
	h, _ := partly(a.Sheaf)
	if _, err := decode(t, Open(vfs.NewMem(), "in", 0), h, a); !errors.Is(err, ErrDamaged) {
		t.Errorf("decoding ended with %v", err)
	}
	for m, data := range h.given {
		if !bytes.Equal(data, dataOf(m)) {
			t.Errorf("%v came out wrong", m)
		}
	}
}

func TestAPileThatCouldNotBeDecodedWithinTheLimitIsDropped(t *testing.T) {
	a, store, random := maker(t, 1, 0), Open(vfs.NewMem(), "in", 0), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		deliver(t, store, random, a)
	}
	if _ = store.Flush(int64(a.Sheaf.Shards * shardSize)); len(store.Piles) > 0 {
		t.Errorf("it keeps %d bytes", store.Bytes())
	}
}
