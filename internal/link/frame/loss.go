package frame

import (
	"math"

	"meridian.example/meridian/internal/link/erasure"
)

const (
	sampleSize  = 256     // datagrams between updates of the estimate
	priorWeight = 2000    // how many datagrams the prior counts for
	memory      = 100_000 // about how many the estimate looks back over
	// A run of losses that is rareRun times the usual is a hiccup and is not counted, unless such runs take
	// over 1/rareShare of the datagrams. Parity for one would be paid long after it (journal/catch-up.md).
	rareRun, rareShare = 32, 64
	// A link that carries a small share of what it is sent loses nothing but long runs. They count once
	// swampingRuns in a row have each outweighed what was heard since the last.
	swampingRuns = 3
)

// tally counts datagrams and losses. squares is the sum of the squared lengths of runs of losses.
type tally struct{ total, lost, squares float64 }

// dispersion is the variance of the number lost, divided by its mean.
func (t tally) dispersion() float64 { return max(t.squares/max(t.lost, 1e-9), 1) }

// meter estimates a link's loss rate and burst length, with more weight on recent datagrams.
type meter struct {
	prior        erasure.Loss
	past, sample tally
	run          float64
	age          float64 // datagrams since the link last changed
	nextRare     float64 // how many must be heard before another hiccup is left out
	outageRun    int     // a run of more losses than this is an outage, not loss, unless such runs are the rule
	heard        float64 // datagrams since the last such run
	swamping     int     // how many of them in a row were longer than what was heard before them
}

func newMeter(prior erasure.Loss, outageRun int) meter {
	l := prior.Clamp()
	lost := l.Rate * priorWeight
	return meter{prior: prior, outageRun: outageRun, age: 2 * priorWeight, past: tally{priorWeight, lost, lost * (2*l.Burst - 1)}}
}

func (m *meter) count(heard bool) {
	if !heard {
		m.run++
		return
	}
	m.heard++
	if m.nextRare--; int(m.run) > m.outageRun {
		if m.swamping++; m.run < m.heard {
			m.swamping = 0
		}
		if m.heard = 0; m.swamping < swampingRuns {
			m.run = 0
		}
	} else if m.run > rareRun*m.past.dispersion() && m.nextRare < 0 {
		m.run, m.nextRare = 0, rareShare*m.run
	}
	m.sample = tally{m.sample.total + m.run + 1, m.sample.lost + m.run, m.sample.squares + m.run*m.run}
	m.run = 0
	if m.sample.total < sampleSize {
		return
	}
	// The first samples after a change are partly from before it, so memory grows only with their age.
	m.age += m.sample.total
	keep := 1 - m.sample.total/min(m.age/2+2*m.sample.total, memory)
	mean := m.sample.total * m.past.lost / m.past.total
	// A link that loses most of its datagrams is better judged by those that it doesn't.
	arrived, expected := m.sample.total-m.sample.lost, m.sample.total-mean
	spread := 3 * math.Sqrt(m.past.dispersion()*expected/m.sample.total)
	if math.Abs(math.Sqrt(m.sample.lost)-math.Sqrt(mean)) > spread || math.Abs(math.Sqrt(arrived)-math.Sqrt(expected)) > spread {
		keep, m.age = min(keep, sampleSize/m.past.total), 0 // the link has changed, so older samples count for little
	}
	m.past = tally{m.past.total*keep + m.sample.total, m.past.lost*keep + m.sample.lost, m.past.squares*keep + m.sample.squares}
	m.sample = tally{}
}

// estimate errs high by one standard error, since too little parity costs far
// more than too much.
func (m *meter) estimate() erasure.Loss {
	d := m.past.dispersion()
	standardError := math.Sqrt(m.past.lost*d) * (1 - m.past.lost/m.past.total)
	return erasure.Loss{Rate: (m.past.lost + standardError) / m.past.total, Burst: (d + 1) / 2}.Clamp()
}
