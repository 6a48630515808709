package oversight

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the state's part of the ledger. Its commands need the tokens, so an Overseer applies them.
var Part = part.Define[State, struct{}]("oversight")

// State is the rule, the open requests and the end of the trail.
type State struct {
	Desk
	Trail Trail
	// desk is Desk's JSON and deskSum its hash, or nil and 0 before its first change.
	desk    []byte
	deskSum uint64
	// failed is why a record could not be written.
	failed error
	// scratch has room for any record but one with a long request.
	scratch [1 << 10]byte
}

// Desk is the state that doesn't grow. Its Requests are replaced and never changed in place, so a copy is safe to keep.
type Desk struct {
	Rule     Rule
	Requests []Request `json:",omitempty"`
	// Granted is the number of the last record in which an operator issued tokens that can move money.
	Granted uint64 `json:",omitempty"`
}

// Rule says whether an operator needs a second person.
type Rule struct {
	On bool `json:",omitempty"`
	// Wait is how long a request lasts, or 0 for DefaultWait.
	Wait time.Duration `json:",omitempty"`
}

// DefaultWait lets a request reach the next shift.
const DefaultWait = 24 * time.Hour

// Lasts is how long a request does.
func (r Rule) Lasts() time.Duration { return cmp.Or(r.Wait, DefaultWait) }

// Open takes up the trail's files in dir. filePages may be 0, except in tests.
func (s *State) Open(fs vfs.FS, dir string, filePages int64) error {
	return s.Trail.records.Open(fs, dir, filePages)
}

// Close closes them, if they are open.
func (s *State) Close() error { return s.Trail.records.Close() }

// Err is set once a record could not be written. The ledger must then stop.
func (s *State) Err() error { return s.failed }

// write appends a record, and gives its number.
func (s *State) write(at entry.Time, r *Record) uint64 {
	r.At = at
	if s.failed == nil {
		s.failed = s.Trail.records.Add(int64(at), r.append(s.scratch[:0]))
	}
	return s.Trail.Count()
}

// changed must follow every change of the Desk.
func (s *State) changed() {
	s.desk, _ = json.Marshal(s.Desk) // it has only numbers and text
	s.deskSum = xxh3.Hash(s.desk)
}

// Apply implements part.State.
func (s *State) Apply(part.Env, *struct{}) error { return errors.New("this part has no commands") }

// Restore implements part.State. The copy may be from before a request acted or was declined, so all must be asked again.
func (s *State) Restore(env part.Env) {
	if env.Format < formats.V7 {
		return
	}
	s.write(env.Reading, &Record{Event: Restored})
	s.Requests = nil
	s.changed()
}

// Hash implements part.Large.
func (s *State) Hash() uint64 {
	if s.Trail.Count() == 0 && s.desk == nil {
		return 0
	}
	return cmp.Or(s.Trail.records.Sum()^s.deskSum, 1)
}

// Freeze implements part.Large.
func (s *State) Freeze() func() []byte {
	data := s.Trail.records.Append(wire.Bytes(nil, s.desk))
	return func() []byte { return data }
}

// Load implements part.Large.
func (s *State) Load(data []byte) error {
	in := wire.Reader{Rest: data}
	if desk := in.Bytes(); len(desk) > 0 {
		if json.Unmarshal(desk, &s.Desk) != nil {
			in.Fail()
		}
		s.changed()
	}
	s.Trail.records.Load(&in)
	return in.Close()
}

// Settle records what a restore has done with some entries that earlier records may name.
func (s *State) Settle(as Event, effect Effect, now entry.Time) {
	s.write(now, &Record{Event: as, Effect: effect})
}
