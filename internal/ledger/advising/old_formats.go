package advising

import (
	"slices"

	"meridian.example/meridian/internal/base/advice"
)

// This file only replays logs of earlier formats, or raises their state.

// CountAgain starts the final credits afresh. No advice may be in force.
func (ad *Adviser) CountAgain() {
	ad.Accounts.ForgetCredits()
	ad.Recount = NewRecount(ad.Streams.Tip.Point)
}

// hearBefore7 gives effect to a step's chunks at once, unless arrivals have overtaken them.
func (ad *Adviser) hearBefore7(chunks [][]byte) {
	for _, chunk := range chunks {
		c, credits, err := advice.Read(chunk, ad.Founders)
		if err == nil && ad.accepts(c.Header) && !overtakes(ad.Adder.Credit.Counts, c.Header) {
			ad.clear(c, credits)
		}
	}
}

// overtakenBefore7 gives the chunks that hearBefore7 has left for the next step.
func (a *Adder) overtakenBefore7(chunks [][]byte, lastClosing uint64) (overtaken [][]byte) {
	counts := a.Credit.Counts
	for i := 0; counts != nil && i < len(chunks); i++ {
		if h, err := advice.HeaderOf(chunks[i], a.Founders); err == nil && len(h.Counts) <= len(counts) &&
			h.Receiver == a.Home && h.LastClosing == lastClosing && overtakes(counts, h) {
			overtaken = append(overtaken, chunks[i])
		}
	}
	return overtaken
}

// addToOvertakenBefore7 reads those, and sums their later credits.
func (w *addition) addToOvertakenBefore7(chunks [][]byte) error {
	var news []readChunk
	for _, chunk := range chunks {
		if c, listed, err := advice.Read(chunk, w.Founders); err == nil {
			w.heard = append(w.heard, heard{Header: c.Header, spans: []readChunk{{c, listed}}})
			w.Lock.Lock()
			news = append(news, readChunk{c, slices.DeleteFunc(slices.Clone(listed), w.Accounts.HasCleared)})
			w.Lock.Unlock()
		}
	}
	return w.addToNews(news)
}
