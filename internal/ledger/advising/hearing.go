package advising

import (
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
)

// A step can bring the totals of a quarter of a million accounts. So from format 7 on its background work reads the chunks,
// and they take effect at the next step. The apply loop then only judges each advice as a whole, and the totals reach the rows as moves do.

// heard is the chunks of one advice that a step has brought.
type heard struct {
	*advice.Header
	// spans has a chunk for each that has special credits, and one for each run of others.
	spans []readChunk
	plain money.Prepared
}

// siftedChunk has only the credits that are news. Those that readChunk has are the special ones.
type siftedChunk struct {
	readChunk
	plain []advice.Credit
}

// chunksPerThread repay waking one.
const chunksPerThread = 64

// sift reads the chunks that are for this outpost.
func (a *Adder) sift(encoded [][]byte, lastClosing uint64) []siftedChunk {
	if len(encoded) == 0 {
		return nil
	}
	chunks, sifter := make([]siftedChunk, len(encoded)), a.Accounts.Sifter()
	a.Accounts.Parallel((len(chunks)-1)/chunksPerThread+1, func(share int) {
		for i := share * chunksPerThread; i < min((share+1)*chunksPerThread, len(chunks)); i++ {
			if c, credits, err := advice.Read(encoded[i], a.Founders); err == nil && c.Receiver == a.Home && c.LastClosing == lastClosing {
				chunks[i].Chunk = c
				chunks[i].plain, chunks[i].credits = sifter.Sift(c.Header, credits)
			}
		}
	})
	return slices.DeleteFunc(chunks, func(c siftedChunk) bool { return c.Header == nil })
}

// addToSifted sums the later credits of the chunks that arrivals will have overtaken. An account that has
// any becomes special, since it must have its advice before they are added.
func (w *addition) addToSifted(chunks []siftedChunk) error {
	var overtaken []readChunk
	for _, c := range chunks {
		if len(c.Counts) <= len(w.cleared) && overtakes(w.cleared, c.Header) {
			overtaken = append(overtaken, readChunk{c.Chunk, slices.Concat(c.plain, c.credits)})
		}
	}
	standing := len(w.later)
	if err := w.addToNews(overtaken); err != nil || len(w.later) == standing {
		return err
	}
	hasLater := map[entry.Account]bool{}
	for _, l := range w.later[standing:] {
		hasLater[l.Account] = true
	}
	for i := range chunks {
		c := &chunks[i]
		c.plain = slices.DeleteFunc(c.plain, func(credit advice.Credit) bool {
			if hasLater[credit.Account] {
				c.credits = append(c.credits, credit)
			}
			return hasLater[credit.Account]
		})
	}
	return nil
}

// gather groups chunks by advice.
func (a *Adder) gather(chunks []siftedChunk) (all []heard) {
	var plain [][][]advice.Credit
	for _, c := range chunks {
		i := slices.IndexFunc(all, func(h heard) bool { return h.Equal(c.Header) })
		if i < 0 {
			i, all, plain = len(all), append(all, heard{Header: c.Header}), append(plain, nil)
		}
		plain[i] = append(plain[i], c.plain)
		spans := all[i].spans
		if last := len(spans) - 1; last >= 0 && spans[last].UpTo == c.After && spans[last].Base == c.Base && len(spans[last].credits)+len(c.credits) == 0 {
			spans[last].UpTo = c.UpTo
		} else {
			all[i].spans = append(spans, c.readChunk)
		}
	}
	for i := range all {
		all[i].plain = a.Accounts.PrepareAdvised(all[i].Header, slices.Concat(plain[i]...))
	}
	return all
}
