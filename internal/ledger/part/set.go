package part

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

// Set is the state of all of one ledger's parts. It has no lock of its own.
type Set struct {
	// members is in order of name, so that the order in which parts are listed changes no digest.
	members []member
}

type member struct {
	Kind
	state any
	// empty is the JSON of the state at the genesis.
	empty []byte
}

// NewSet makes the parts as they are at the genesis. It panics if two have one name.
func NewSet(kinds []Kind) *Set {
	s := new(Set)
	for _, k := range kinds {
		if s.find(k.Name()) != nil {
			panic(fmt.Sprintf("part: two parts are named %q", k.Name()))
		}
		m := member{Kind: k, state: k.newState()}
		if _, large := m.state.(selfEncoding); !large {
			m.empty = mustMarshal(m.state)
		}
		s.members = append(s.members, m)
	}
	slices.SortFunc(s.members, func(a, b member) int { return cmp.Compare(a.Name(), b.Name()) })
	return s
}

func (s *Set) find(name string) *member {
	for i := range s.members {
		if s.members[i].Name() == name {
			return &s.members[i]
		}
	}
	return nil
}

// Decode reads a command whole, and changes nothing. The result applies it, and gives the part's refusal.
// A part or a field that this release doesn't know is a disk.ErrVersion.
func (s *Set) Decode(c *Command) (apply func(Env) error, err error) {
	m := s.find(c.Name)
	if m == nil {
		return nil, upgradeNeeded("a command of the part %q", c.Name)
	}
	decoded, err := m.decode(c.Body)
	if err != nil {
		return nil, err
	}
	return func(env Env) error { return decoded(m.state, env) }, nil
}

// Restore tells every part that the outpost has been restored.
func (s *Set) Restore(env Env) {
	for _, m := range s.members {
		m.state.(interface{ Restore(Env) }).Restore(env)
	}
}

// AppendHashes appends the name and the hash of each part that isn't empty.
func (s *Set) AppendHashes(dst []byte) []byte {
	for _, m := range s.members {
		if hash := m.hash(); hash != 0 {
			dst = binary.LittleEndian.AppendUint64(wire.Bytes(dst, m.Name()), hash)
		}
	}
	return dst
}

func (m *member) hash() uint64 {
	if large, ok := m.state.(selfEncoding); ok {
		return large.Hash()
	}
	text, hash := m.json()
	if bytes.Equal(text, m.empty) {
		return 0
	}
	return max(hash, 1)
}

func (m *member) json() (text []byte, hash uint64) {
	if cached, ok := m.state.(Cached); ok {
		return cached.JSON()
	}
	text = mustMarshal(m.state)
	return text, xxh3.Hash(text)
}

// Freeze captures the parts for a snapshot. encode may run beside later commands, and gives the name and
// the state of each part that isn't empty. That can be written until thaw, which must follow.
func (s *Set) Freeze() (encode func() (wire.Stream, error), thaw func()) {
	type section struct {
		name   string
		encode func() (wire.Stream, error)
		thaw   func()
	}
	var sections []section
	for _, m := range s.members {
		if m.hash() != 0 {
			encode, thaw := m.freeze()
			sections = append(sections, section{m.Name(), encode, thaw})
		}
	}
	encode = func() (wire.Stream, error) {
		var all []wire.Stream
		for _, section := range sections {
			state, err := section.encode()
			if err != nil {
				return state, err
			}
			all = append(all, wire.StreamOf(wire.Bytes(nil, section.name)), state.WithLength())
		}
		return wire.Concat(all...), nil
	}
	return encode, func() {
		for _, section := range sections {
			section.thaw()
		}
	}
}

func (m *member) freeze() (encode func() (wire.Stream, error), thaw func()) {
	var whole func() []byte
	switch state := m.state.(type) {
	case Spilling:
		write, thaw := state.Freeze()
		return func() (wire.Stream, error) { return wire.Measure(write) }, thaw
	case Large:
		whole = state.Freeze()
	default:
		text := mustMarshal(state)
		whole = func() []byte { return text }
	}
	return func() (wire.Stream, error) { return wire.StreamOf(whole()), nil }, func() {}
}

// Load reads what Freeze wrote into a new set. The snapshot's checksum has been
// verified, so JSON that doesn't fit is taken to be a later release's.
func (s *Set) Load(data []byte) error {
	for r := (wire.Reader{Rest: data}); len(r.Rest) > 0; {
		name, section := string(r.Bytes()), r.Bytes()
		if err := r.Err(); err != nil {
			return disk.Corruptf("the parts of the ledger's snapshot: %v", err)
		}
		m := s.find(name)
		if m == nil {
			return upgradeNeeded("a snapshot with the part %q", name)
		}
		if large, ok := m.state.(selfEncoding); ok {
			if err := large.Load(section); err != nil {
				return fmt.Errorf("the part %q of the ledger's snapshot: %w", name, err)
			}
		} else if err := unmarshalStrictly(section, m.state); err != nil {
			return upgradeNeeded("a snapshot of the part %q that this release can't read (%v)", name, err)
		}
	}
	return nil
}
