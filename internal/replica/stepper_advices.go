package replica

import (
	"math"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Payments wait for 50 to 100 µs for each chunk of an advice in a command (journal/catch-up-small-steps.md).
const (
	// A command has fewAdvices. One that has only advices takes 1/adviceCommands of those that wait if that is
	// more, so that slow commits can't leave the last accounts waiting for good.
	fewAdvices, adviceCommands = 16, 64
	// While only steps can have advices, a step takes usualAdvices, or a quarter of those that wait if that is more.
	usualAdvices = 128
	mostAdvices  = 1024
)

// advisesApart reports whether advices may have commands of their own.
func (s *stepper) advisesApart(summary *ledger.Summary) bool {
	return summary.Format >= ledger.Format7 && summary.Credit.Counts == nil &&
		summary.EveryOutpostReads(s.oldest) && s.space.ofOutpost() != raftgroup.SpaceCritical
}

func (s *stepper) advicesForStep(summary *ledger.Summary) [][]byte {
	return needed(summary, s.links.TakeAdvices(math.MaxInt64, func(waiting int) int {
		if waiting == 0 || s.advisesApart(summary) {
			return min(waiting, fewAdvices)
		}
		return min(max(usualAdvices, waiting/4), mostAdvices)
	}))
}

// deliverAdvices proposes some chunks if enough of them wait.
func (s *stepper) deliverAdvices(l *ledger.Ledger) {
	summary := l.Summary()
	most := func(waiting int) int {
		if waiting < s.advicesApartFrom || !s.advisesApart(summary) {
			return 0
		}
		if _, err := s.control.mayPropose(); err != nil {
			return 0
		}
		return min(max(fewAdvices, waiting/adviceCommands), mostAdvices)
	}
	for !s.advising {
		// The ledger passes over a chunk beyond the own watermark, which only a step advances.
		taken := s.links.TakeAdvices(summary.Watermark.Time, most)
		if len(taken) == 0 {
			return
		}
		if chunks := needed(summary, taken); chunks != nil {
			s.send(ledger.AdvicesCommand(l.Format(), s.clock.reading(), chunks), &s.advising)
		}
	}
}

// needed encodes the chunks that the final history has not passed.
func needed(summary *ledger.Summary, chunks []advice.Chunk) (encoded [][]byte) {
	for _, c := range chunks {
		if c.Through > summary.Final.Stamp {
			encoded = append(encoded, c.Encoded)
		}
	}
	return encoded
}
