package link

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/storage/block"
)

// Ledger is what the links see of their outpost.
type Ledger interface {
	// Holdings must be cheap and safe for concurrent use. It may give nil
	// while the replica has no state.
	Holdings() *Holdings
}

// Holdings is a snapshot of an outpost's committed state. It must not change once it is returned.
type Holdings struct {
	Streams Streams
	// Network, if set, has an outpost for each stream. It never has fewer than before.
	Network *network.Network
	// Watermarks has the outpost's own watermark, and its promise if it has made one. It has other
	// streams' watermarks too, so that relaying them resumes after a restart.
	Watermarks   []StreamWatermark
	Incarnations Incarnations
	// Withheld is indexed by stream, or is nil. It is true for a stream whose entries must not be
	// sent yet.
	Withheld   []bool
	Rank       uint64 // rises when the outpost is restored from backup
	Seq        uint64 // rises within a rank
	Recovering bool   // the outpost wants its own stream back
	Status     []byte // opaque, a few hundred bytes, flooded with reports
	Cursor     []byte // the last committed result of Links.Cursor
	// Contacts is the outpost's contact plan, or nil. It is only a hint.
	Contacts *contacts.Plan
	// Advices has the chunks of each credit advice that the outpost stands by (R15).
	Advices [][]advice.Chunk
	// Sheaves means that every outpost runs a release that reads them.
	Sheaves bool
	// Details, if set, has the details of payments from and to this outpost (R26).
	Details parcel.Ledger
}

// Streams is a view of every stream, safe for concurrent use.
type Streams interface {
	// Count is how many entries are held without a gap.
	Count(s entry.Outpost) entry.Number
	// CountAt is how many of those have stamps up to stamp.
	CountAt(s entry.Outpost, stamp entry.Stamp) (entry.Number, error)
	// Ahead lists the ranges that are held behind a gap, merged and in order.
	Ahead(s entry.Outpost) []entry.Range
	// StampNear is a stamp close to entry n's, found without I/O.
	StampNear(s entry.Outpost, n entry.Number) entry.Stamp
	// Chain is the chained hash after n entries.
	Chain(s entry.Outpost, n entry.Number) ([16]byte, error)
	// Piece gives a piece that contains entry first, and that ends as soon after entry last as it
	// can. It may end before last. It also serves entries that are behind a gap.
	Piece(s entry.Outpost, first, last entry.Number, plain bool) (block.Piece, error)
	// AppendPiece appends the encoding of such a piece, and gives its last entry.
	AppendPiece(dst []byte, s entry.Outpost, first, last entry.Number) ([]byte, entry.Number, error)
}

// StreamWatermark is one stream's watermark, in the form in which it crosses links.
type StreamWatermark struct {
	Stream    entry.Outpost
	Watermark entry.Watermark
	Clock     entry.Time // the sender's clock when it made the watermark
	Promise   bool       // the watermark lies in the future
	InDoubt   bool       // Clock completes no period: it may be behind the true time, or a restore has entries left to make again
}

// relayed reports whether m is another outpost's usable watermark of the stream, and not its home's own.
func (m StreamWatermark) relayed() bool { return m.Clock == 0 && !m.Promise }

// PeerStatus is what a report says of the outpost that made it. Data is that outpost's
// Holdings.Status, which the links don't interpret.
type PeerStatus struct {
	From       entry.Outpost
	Rank, Seq  uint64
	Recovering bool
	Data       []byte
	// Holds is what From holds of each stream, behind a gap too.
	Holds []spans.Set
	// Parcels is what From has committed of the routes to it. The numbers are under the closing ParcelsClosing.
	Parcels        []parcel.Held
	ParcelsClosing uint64
}

// Inbound is what has been heard and should be committed.
type Inbound struct {
	Pieces     []block.Piece
	Watermarks []StreamWatermark
	Statuses   []PeerStatus
	// Parcels are for this outpost. They come and are offered again as pieces are, and count as pieces towards a Take's bytes.
	Parcels []parcel.Parcel
	// Advices is the chunks for this outpost. Each is offered once.
	Advices []advice.Chunk
	// Outranked has the statuses whose rank is lower than one heard earlier from the same outpost.
	// The links can't tell which of the two comes from an incarnation that has ended.
	Outranked []PeerStatus
	// LastClosing is the ID of the closings by which the pieces, parcels and watermarks were admitted.
	LastClosing uint64
}
