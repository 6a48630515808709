package erasure

import "math"

// Loss describes how a link loses datagrams.
type Loss struct {
	Rate  float64 // the fraction lost
	Burst float64 // the mean length of a run of losses
}

// Clamp bounds an estimate, so that a wildly high one can't fill a link with parity, and a
// loss-free history can't leave it with none.
func (l Loss) Clamp() Loss {
	rate := min(max(l.Rate, 0.0005), 0.6)
	return Loss{Rate: rate, Burst: min(max(l.Burst, 1/(1-rate)), 100)}
}

// exactUpTo is the largest stripe whose parity is worked out exactly.
const exactUpTo = 64

// Parity is how many parity shards keep the chance of losing a stripe of k data
// shards below risk. It gives at most limit.
func (l Loss) Parity(k int, risk float64, limit int) int {
	l = l.Clamp()
	if k <= exactUpTo {
		return l.exactParity(k, risk, limit)
	}
	// This is a Chernoff bound for bursts of exponential length. Taking bursts as at least 1 long
	// doubles the variance of independent loss, which allows for a rate that is a little off. The
	// bound overstates the risk about tenfold, hence the 0.1.
	margin := math.Sqrt(max(l.Burst-0.5, 1) * math.Log(0.1/risk))
	m := 0.0
	for range 16 { // parity gets lost too
		root := math.Sqrt((float64(k)+m)*l.Rate) + margin
		m = root * root
	}
	return min(int(m)+1, limit)
}

// exactParity steps a two-state Markov model of the link, one shard at a time, until the chance
// that fewer than k have arrived is within risk.
func (l Loss) exactParity(k int, risk float64, limit int) int {
	leave := 1 / l.Burst
	enter := leave * l.Rate / (1 - l.Rate)
	// The chance that i shards have arrived and the next will arrive, or be lost.
	var arrives, lost [exactUpTo]float64
	arrives[0], lost[0] = 1-l.Rate, l.Rate
	for sent := 1; sent < k+limit; sent++ {
		short := 0.0
		for i := k - 1; i >= 0; i-- {
			came := 0.0
			if i > 0 {
				came = arrives[i-1]
			}
			short += came + lost[i]
			arrives[i], lost[i] = came*(1-enter)+lost[i]*leave, came*enter+lost[i]*(1-leave)
		}
		if short <= risk {
			return sent - k
		}
	}
	return limit
}
