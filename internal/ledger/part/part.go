// Package part lets a package add replicated state to the ledger. A part has its own commands,
// its own named section of the snapshot and its own hash, and the ledger knows it by one line.
//
// A part's package defines a State and a command type, and calls Define. Its commands are proposed
// as a ledger.Control, so they are ordered, answered and keyed like any operator's command.
//
// Parts exist from format 5 on. A part that is empty is in no snapshot and no digest, so a release
// can add one without changing what the logs of the release before it come to.
//
// For example:
//
//	type State struct{ Text string } // saved and hashed as JSON; large state implements Large
//	type Command struct{ Set string }
//
//	func (s *State) Apply(env part.Env, c *Command) error { s.Text = c.Set; return nil } // an error is a refusal
//	func (s *State) Restore(env part.Env)                 { s.Text = "" }                // the state may be an old copy's
//
//	var Part = part.Define[State, Command]("notice")
//
// Add notice.Part to the list in ledger/parts.go. Propose with node.Control(ctx, ledger.Control{Part: notice.Part.Command(c)}),
// and read with notice.Part.Read. A replica exits at a part or a field that it doesn't know. So once a format
// is released, propose anything new only in the next one.
package part

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
)

// Env is all that a part may know of the ledger. Every replica has the same (R13).
type Env struct {
	// Index is the command's place in the Raft log.
	Index uint64
	// Digest is the ledger's, as of the command before.
	Digest uint64
	// Reading is the outpost's committed clock.
	Reading entry.Time
	Home    entry.Outpost
	// Format is the outpost's.
	Format formats.Format
	// Outposts is how many the network has.
	Outposts int
	// Own is the length of the outpost's own stream.
	Own entry.Number
	// InTail says that the command comes from the tail of a last disk. The restore has given it another index than it had.
	InTail bool
}

// State is a pointer to a part's replicated state, whose commands are of type C. The zero value is the
// state at the genesis. The ledger holds its lock while it calls these methods.
//
// The state is saved and hashed as JSON, at every step, so all of it must be in exported fields. State that
// can grow past a few kilobytes should implement Large instead.
type State[C any] interface {
	// Apply carries out a command. An error is a refusal, which goes to the proposer and must change nothing.
	Apply(env Env, command *C) error
	// Restore is called when the outpost has been restored from a copy that has this state, which may be old.
	Restore(env Env)
}

// Large is a State that keeps its hash up to date and has an encoding of its own.
type Large interface {
	selfEncoding
	// Freeze captures the state. The result encodes it, and runs beside later commands.
	Freeze() (encode func() []byte)
}

// Spilling is like Large, for a state whose encoding may not fit in memory.
type Spilling interface {
	selfEncoding
	// Freeze captures the state. write encodes it, beside later commands, as often as it is called before thaw.
	Freeze() (write func(io.Writer) error, thaw func())
}

type selfEncoding interface {
	// Hash must be quick. It is 0 if the state is empty.
	Hash() uint64
	// Load reads the encoding of a frozen state into an empty state.
	Load(data []byte) error
}

// Cached is a State that keeps its JSON until it changes.
type Cached interface {
	// JSON gives what json.Marshal would, and the XXH3-64 of that. The text is valid until the state changes.
	JSON() (text []byte, hash uint64)
}

// Command is a part's command as the log has it.
type Command struct {
	Name string
	Body json.RawMessage
}

// Kind is a part with its types hidden, as the ledger lists it.
type Kind interface {
	// Name tags the part's commands and its section of the snapshot. It must never change.
	Name() string
	newState() any
	decode(body []byte) (apply func(state any, env Env) error, err error)
}

// Definition is a part whose state is S, and whose commands are C.
type Definition[S, C any] struct {
	name  string
	apply func(*S, Env, *C) error
}

// Define describes a part. A command is stored as the JSON of C.
func Define[S, C any, P interface {
	*S
	State[C]
}](name string) *Definition[S, C] {
	return &Definition[S, C]{name, func(s *S, env Env, c *C) error { return P(s).Apply(env, c) }}
}

// Name implements Kind.
func (d *Definition[S, C]) Name() string { return d.name }

// Command encodes c for the Part field of a ledger.Control. It panics if C is a type that has no JSON.
func (d *Definition[S, C]) Command(c C) *Command { return &Command{d.name, mustMarshal(c)} }

// Reader is a ledger.
type Reader interface{ ReadParts(read func(*Set)) }

// Read calls read with the part's committed state, which it must neither change nor keep.
// Commands wait meanwhile.
func (d *Definition[S, C]) Read(from Reader, read func(*S)) {
	from.ReadParts(func(set *Set) { read(d.In(set)) })
}

// In gives the part's state to the ledger itself, which holds the lock. It panics if the part isn't listed.
func (d *Definition[S, C]) In(set *Set) *S { return set.find(d.name).state.(*S) }

func (d *Definition[S, C]) newState() any { return new(S) }

func (d *Definition[S, C]) decode(body []byte) (func(any, Env) error, error) {
	c := new(C)
	if err := unmarshalStrictly(body, c); err != nil {
		return nil, upgradeNeeded("a command of the part %q that this release can't read (%v)", d.name, err)
	}
	return func(state any, env Env) error { return d.apply(state.(*S), env, c) }, nil
}

func mustMarshal(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("part: %T has no JSON: %v", v, err))
	}
	return text
}

func unmarshalStrictly(text []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	return d.Decode(into)
}

func upgradeNeeded(format string, args ...any) error {
	what := strings.ReplaceAll(fmt.Sprintf(format, args...), "json: ", "")
	return fmt.Errorf("%w: upgrade needed: it has %s; run the release that wrote it, or a later one", disk.ErrVersion, what)
}
