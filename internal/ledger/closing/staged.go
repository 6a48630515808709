package closing

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
)

// A closing may need a cover for every account, which no one command could hold. So from format 6 on
// the leader commits the covers in pieces, and the move that learns the closing names them by their hash.

// StagedPart holds those pieces until that move.
var StagedPart = part.Define[Staged, Piece]("covers")

// pieceBytes is far below the largest command, and holds some 40,000 covers.
const pieceBytes = 1 << 20

// Staged is the encoding of a list of covers, or the start of one.
type Staged struct {
	encoded []byte
	hash    uint64
}

// Piece extends the encoding, which must be At bytes long. A piece at 0 begins another.
type Piece struct {
	At    int
	Bytes []byte
}

// Apply implements part.State.
func (s *Staged) Apply(_ part.Env, p *Piece) error {
	switch p.At {
	case 0:
		return s.Load(p.Bytes)
	case len(s.encoded):
		s.set(append(s.encoded, p.Bytes...))
		return nil
	}
	return errors.New("another leader has begun to commit the covers")
}

func (s *Staged) set(encoded []byte) { s.encoded, s.hash = encoded, max(xxh3.Hash(encoded), 1) }

// Restore implements part.State.
func (s *Staged) Restore(part.Env) { *s = Staged{} }

// Hash implements part.Large.
func (s *Staged) Hash() uint64 { return s.hash }

// Freeze implements part.Large.
func (s *Staged) Freeze() func() []byte {
	encoded := slices.Clip(s.encoded)
	return func() []byte { return encoded }
}

// Load implements part.Large.
func (s *Staged) Load(data []byte) error {
	s.set(slices.Clone(data))
	return nil
}

// Covers decodes a whole list.
func (s *Staged) Covers() (covers []entry.Entry, _ error) {
	r := wire.Reader{Rest: s.encoded}
	for len(r.Rest) > 0 && r.Err() == nil {
		covers = append(covers, newCover(entry.Stamp(r.Int()), entry.Time(r.Int()), entry.Account(r.Uint()), entry.Amount(r.Int())))
	}
	return covers, r.Err()
}

// Stage takes the covers out of a move. It gives the commands that must be committed before the move, in order.
func (m *Move) Stage() (commands []*part.Command) {
	if len(m.Covers) == 0 {
		return nil
	}
	var encoded []byte
	for i := range m.Covers {
		e := &m.Covers[i]
		encoded = wire.Int(wire.Uint(wire.Int(wire.Int(encoded, e.Stamp), e.AcceptedAt), e.To), e.Amount)
	}
	for piece := range slices.Chunk(encoded, pieceBytes) {
		commands = append(commands, StagedPart.Command(Piece{len(commands) * pieceBytes, piece}))
	}
	var whole Staged
	whole.set(encoded)
	m.Covers, m.Staged = nil, whole.hash
	return commands
}
