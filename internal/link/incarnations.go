package link

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
)

// Incarnations says which incarnation of each stream an outpost accepts and sends (R14). A payload is labelled with
// its sender's. So whatever a lost incarnation sent is refused, however late it arrives and whoever relays it.
type Incarnations struct {
	Closings closing.Closings
	// Restored means that some outpost has been restored or is being. Until then payloads need no labels.
	Restored bool
	// Recovering means that this outpost is being restored, and accepts only labelled payloads.
	Recovering bool
}

// labels is the incarnation that a payload gives for each stream, or nil if it has no label.
type labels []entry.Incarnation

func (l *labels) read(r *wire.Reader) {
	stream := readOutpost(r, entry.MaxOutposts)
	*l = append(*l, make(labels, max(int(stream)+1-len(*l), 0))...)
	(*l)[stream] = entry.Incarnation(r.Uint())
}

// labelled reports whether payloads name their incarnations.
func (n *Incarnations) labelled() bool { return len(n.Closings) > 0 || n.Restored }

// appendLabels ends a payload with the incarnations under which its contents were gathered.
func (n *Incarnations) appendLabels(dst []byte, outposts int) []byte {
	if !n.labelled() {
		return dst
	}
	for stream := range entry.Outpost(outposts) {
		// A first incarnation normally has no record. Before the first closing, stream 0 gets one
		// anyway, to show that the payload is labelled.
		if current := n.Closings.Current(stream); current != 0 || stream == 0 && len(n.Closings) == 0 {
			dst = wire.Uint(wire.Uint(append(dst, tagIncarnation), stream), current)
		}
	}
	return dst
}

// admits reports whether a payload with these labels may bring pieces and watermarks of a stream.
func (n *Incarnations) admits(l labels, s entry.Outpost) bool {
	if l == nil {
		return len(n.Closings) == 0 && !n.Recovering
	}
	if int(s) >= len(l) {
		return n.Closings.Current(s) == 0
	}
	return l[s] == n.Closings.Current(s)
}

// follow adopts the incarnations in h. It returns the streams whose incarnation has changed, and the caller must
// forget everything that it has heard of those.
func (n *Incarnations) follow(h *Holdings, outposts int) (renamed []entry.Outpost) {
	if h == nil {
		return nil
	}
	restored := h.Incarnations.Recovering && !n.Recovering
	if restored || h.Incarnations.Closings.ID() != n.Closings.ID() {
		for s := range entry.Outpost(outposts) {
			if restored || h.Incarnations.Closings.Current(s) != n.Closings.Current(s) {
				renamed = append(renamed, s)
			}
		}
	}
	*n = h.Incarnations
	return renamed
}

func (b *inbox) followIncarnations(h *Holdings) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.incarnations.follow(h, len(b.statuses)) {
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

func (l *Links) followIncarnations(h *Holdings) {
	l.inbox.followIncarnations(h)
	for _, s := range l.incarnations.follow(h, len(l.in)) {
		clear(l.announcer.watermarks[2*s:][:2])
		l.usable = nil
		if l.source.started {
			l.source.flooded[s] = nil
		}
		l.stock.flooded = nil
		// The report that tells of the closing must leave ahead of the new incarnation's entries.
		l.nextReport = 0
		for _, out := range l.out {
			out.live.announcing, out.repair.timeline = announcing{}, timeline{}
			out.live.forget(s)
		}
	}
}

// forgetFlightsTo ends the flights to an outpost that has been restored. They went to its previous
// incarnation, so they are sent again now instead of a round trip later.
func (l *Links) forgetFlightsTo(o entry.Outpost) {
	for _, out := range l.out {
		if out.link.To == o {
			out.live.flights = nil
			out.repair.forget()
		}
	}
}
