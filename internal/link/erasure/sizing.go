package erasure

import "math"

// Loss describes how a link loses datagrams.
type Loss struct {
	Rate  float64 // the fraction lost
	Burst float64 // the mean length of a run of losses
}

// Clamp bounds an estimate, so that some share is always expected to arrive, and a loss-free
// history can't leave a link with no parity.
func (l Loss) Clamp() Loss {
	rate := min(max(l.Rate, 0.0005), 0.99)
	return Loss{Rate: rate, Burst: min(max(l.Burst, 1/(1-rate)), 100/(1-rate))}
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
	exponent, arrive := math.Log(0.1/risk), 1-l.Rate
	margin := math.Sqrt(max(l.Burst-0.5, 1) * exponent)
	byLosses := root(arrive, 2*margin*math.Sqrt(l.Rate), float64(k)+margin*margin)
	// When most is lost, the same bound on what arrives is tighter.
	byArrivals := root(arrive, math.Sqrt(2*exponent*arrive*l.dispersion()), float64(k))
	return min(int(math.Pow(min(byLosses, byArrivals), 2))+1-k, limit)
}

// root solves a·x² = b·x + c.
func root(a, b, c float64) float64 { return (b + math.Sqrt(b*b+4*a*c)) / (2 * a) }

// dispersion is how many times bursts multiply the variance of the number lost.
func (l Loss) dispersion() float64 { return 2*l.Burst*(1-l.Rate) - 1 }

// Deviation is the standard deviation of how many arrive, when that many are expected to.
func (l Loss) Deviation(arrivals int) float64 {
	l = l.Clamp()
	return math.Sqrt(float64(arrivals) * l.Rate * l.dispersion())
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
