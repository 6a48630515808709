package detailing

import (
	"cmp"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/storage/detaillog"
)

// Part is the details' part of the ledger. It has no commands.
var Part = part.Define[State, struct{}]("details")

// State is the replicated state. Only the apply loop changes it, and holds the ledger's lock while it changes what a Moment takes.
type State struct {
	Log detaillog.Log
	// sent is by destination, and awaited by stream: the last held entry with details from here to there, and from there to here.
	// After a rewind either may be higher than that, but never beyond the cut.
	sent, awaited [entry.MaxOutposts]entry.Number
	covered       coverage

	// Waiters is not replicated.
	Waiters Waiters
	scratch []byte
}

// coverage has the numbers that committed parcels have covered. It is replaced, and never changed.
type coverage []covered

type covered struct {
	stream      entry.Outpost
	incarnation entry.Incarnation
	numbers     spans.Set
}

func (c coverage) index(s entry.Outpost, of entry.Incarnation) int {
	return slices.IndexFunc(c, func(x covered) bool { return x.stream == s && x.incarnation == of })
}

func (c coverage) of(s entry.Outpost, of entry.Incarnation) spans.Set {
	if i := c.index(s, of); i >= 0 {
		return c[i].numbers
	}
	return nil
}

func (c coverage) with(s entry.Outpost, of entry.Incarnation, numbers spans.Set) coverage {
	c = slices.Clone(c)
	if i := c.index(s, of); i >= 0 {
		c[i].numbers = numbers
		return c
	}
	return append(c, covered{s, of, numbers})
}

// ownSource names the home's records for one outpost's accounts.
func ownSource(home, to entry.Outpost) detaillog.Source {
	return detaillog.Source{Stream: home, To: to}
}

// checkOf stands for an entry in a record that leaves its home. It has only what stays the same if a restore makes the entry again.
func checkOf(e *entry.Entry) uint16 {
	sum := e.Amount
	if e.Kind == entry.Hold || e.Kind == entry.Ask {
		sum = e.Extras.Fields().Sum
	}
	const odd, otherOdd = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f
	mixed := uint64(e.To)*odd + uint64(sum)*otherOdd
	return max(uint16((mixed^mixed>>32)*odd>>48), 1)
}

// Record saves the details of the own stream's newest entry.
func (s *State) Record(serial uint64, e *entry.Entry, d *entry.Details) error {
	home, to := e.From.Home(), e.To.Home()
	r := detaillog.Record{Key: serial, Details: *d}
	if to != home {
		r.Check = checkOf(e)
	}
	if e.Kind == entry.Hold {
		s.Log.KeepLocal(e.AcceptedAt, e.Extras.Fields().Until) // its capture may read them
	}
	return s.Log.Add(ownSource(home, to), &r)
}

// NoteSent follows own entry n, which has details or had them before a restore.
func (s *State) NoteSent(n entry.Number, e *entry.Entry) {
	if to := e.To.Home(); to != e.From.Home() {
		s.sent[to] = n
	}
}

// NoteAwaited follows a step that took entries in. last is by stream: the last of them with details for this outpost, or 0.
func (s *State) NoteAwaited(last []entry.Number) {
	for stream, n := range last {
		s.awaited[stream] = max(s.awaited[stream], n)
	}
}

// Apply implements part.State.
func (s *State) Apply(part.Env, *struct{}) error { return errors.New("this part has no commands") }

// Restore implements part.State.
func (s *State) Restore(part.Env) {}

// Hash implements part.Large.
func (s *State) Hash() uint64 {
	log := s.Log.Hash()
	if log == 0 && s.covered == nil && s.sent == [entry.MaxOutposts]entry.Number{} && s.awaited == s.sent {
		return 0
	}
	s.scratch = s.appendSmall(s.scratch[:0])
	return cmp.Or(xxh3.HashSeed(s.scratch, log), 1)
}

func (s *State) appendSmall(dst []byte) []byte {
	for o := range s.sent {
		dst = wire.Uint(wire.Uint(dst, s.sent[o]), s.awaited[o])
	}
	dst = wire.Uint(dst, len(s.covered))
	for _, c := range s.covered {
		dst = c.numbers.Append(wire.Uint(wire.Uint(dst, c.stream), c.incarnation))
	}
	return dst
}

// Freeze implements part.Large.
func (s *State) Freeze() func() []byte {
	small, appendLog := s.appendSmall(nil), s.Log.Freeze()
	return func() []byte { return appendLog(slices.Clip(small)) }
}

// Load implements part.Large.
func (s *State) Load(data []byte) error {
	r := &wire.Reader{Rest: data}
	for o := range s.sent {
		s.sent[o], s.awaited[o] = entry.Number(r.Uint()), entry.Number(r.Uint())
	}
	for range r.Count() {
		s.covered = append(s.covered, covered{entry.Outpost(r.Below(entry.MaxOutposts)), entry.Incarnation(r.Uint()), spans.Read(r)})
	}
	s.Log.Load(r)
	return r.Close()
}
