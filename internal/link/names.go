package link

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/storage/block"
)

// Names says which incarnation of each stream an outpost accepts and sends (R14). Every payload is
// labelled with its sender's Names. So whatever a lost incarnation sent is refused, however late
// it arrives and whoever relays it.
type Names struct {
	Lineage closing.Lineage
	// Closing means that the outpost has promised a ballot, which shows that every outpost can
	// read labels.
	Closing bool
	// Recovering means that the outpost accepts only labelled payloads, because it can't tell
	// which unlabelled ones a restore under format version 1 excluded.
	Recovering bool
	// Stages is by stream, or nil. It never changes once an outpost has left format version 1.
	Stages []Stage
}

// Stage keeps out entries that were lost in a restore under format version 1. It is a number that
// rose as an outpost followed the steps of that restore. An unlabelled payload carries its
// sender's Own, which must be at least the receiver's Least.
type Stage struct{ Own, Least uint64 }

// labels is the incarnation or stage that a payload gives for each stream. A list is nil if the
// payload has no record of that kind.
type labels struct {
	incarnations []entry.Incarnation
	stages       []uint64
}

func readLabel[T ~uint64](r *wire.Reader, list *[]T, outposts int) {
	if *list == nil {
		*list = make([]T, outposts)
	}
	stream := readOutpost(r, outposts)
	(*list)[stream] = T(r.Uint())
}

// labelled reports whether payloads name their incarnations.
func (n *Names) labelled() bool { return len(n.Lineage) > 0 || n.Closing }

// appendLabels ends a payload with the names under which its contents were gathered.
func (n *Names) appendLabels(dst []byte, outposts int) []byte {
	if !n.labelled() {
		for stream, stage := range n.Stages {
			if stage.Own != 0 {
				dst = wire.Uint(wire.Uint(append(dst, tagStage), stream), stage.Own)
			}
		}
		return dst
	}
	for stream := range entry.Outpost(outposts) {
		// A first incarnation normally has no record. Before the first closing, stream 0 gets one
		// anyway, to show that the payload is labelled.
		if current := n.Lineage.Current(stream); current != 0 || stream == 0 && len(n.Lineage) == 0 {
			dst = wire.Uint(wire.Uint(append(dst, tagIncarnation), stream), current)
		}
	}
	return dst
}

// admits reports whether a payload with these labels may bring pieces and watermarks of a stream.
func (n *Names) admits(l labels, s entry.Outpost) bool {
	switch {
	case l.incarnations != nil:
		return l.incarnations[s] == n.Lineage.Current(s)
	case len(n.Lineage) > 0 || n.Recovering:
		return false
	case n.Stages == nil || n.Stages[s].Least == 0:
		return true
	}
	return l.stages != nil && l.stages[s] >= n.Stages[s].Least
}

// follow adopts the names in h. It returns the streams whose name has changed, and the caller must
// forget everything that it has heard of those.
func (n *Names) follow(h *Holdings, outposts int) (renamed []entry.Outpost) {
	if h == nil {
		return nil
	}
	restored := h.Names.Recovering && !n.Recovering || !slices.Equal(h.Names.Stages, n.Stages)
	if restored || h.Names.Lineage.ID() != n.Lineage.ID() {
		for s := range entry.Outpost(outposts) {
			if restored || h.Names.Lineage.Current(s) != n.Lineage.Current(s) {
				renamed = append(renamed, s)
			}
		}
	}
	*n = h.Names
	return renamed
}

func (b *inbox) followNames(h *Holdings) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.names.follow(h, len(b.statuses)) {
		clear(b.watermarks[2*s:][:2])
		b.relayed[s] = offer[StreamWatermark]{}
		b.pieces = slices.DeleteFunc(b.pieces, func(p heardPiece) bool {
			if p.Stream == s {
				b.bytes -= p.weight()
			}
			return p.Stream == s
		})
	}
}

func (l *Links) followNames(h *Holdings) {
	l.inbox.followNames(h)
	for _, s := range l.names.follow(h, len(l.in)) {
		clear(l.announcer.watermarks[2*s:][:2])
		l.usable = nil
		if l.live.started {
			l.live.flooded[s] = nil
		}
		// The report that tells of the closing must leave ahead of the new incarnation's entries.
		l.nextReport = 0
		for _, out := range l.out {
			out.announcing = announcing{}
			out.queue = slices.DeleteFunc(out.queue, func(p block.Piece) bool {
				if p.Stream == s {
					out.queuedBytes -= len(p.Data)
				}
				return p.Stream == s
			})
			for _, f := range out.flights {
				f.entries[s] = nil
			}
		}
	}
}

// forgetFlightsTo ends the flights to an outpost that has been restored. They went to its previous
// incarnation, so they are sent again now instead of a round trip later.
func (l *Links) forgetFlightsTo(o entry.Outpost) {
	for _, out := range l.out {
		if out.link.To == o {
			out.flights, out.groups, out.stripes, out.job = nil, nil, nil, nil
		}
	}
}
