package check

import (
	"encoding/binary"
	"math"
	"sort"
	"strings"

	"meridian.example/meridian/internal/base/entry"
)

// Arrived is by stream: how many entries had cleared on arrival at an outpost (R21). It is
// a string so that it can be compared. One that has no lower count than another is no less.
type Arrived string

// ArrivedOf packs such counts.
func ArrivedOf[N ~uint64](counts []N) Arrived {
	var packed []byte
	for _, n := range counts {
		packed = binary.BigEndian.AppendUint64(packed, uint64(n))
	}
	return Arrived(packed)
}

// allArrived stands in where an answer doesn't say what had arrived.
var allArrived = Arrived(strings.Repeat("\xff", 8*entry.MaxOutposts))

func (a Arrived) count(stream entry.Outpost) entry.Number {
	if at := 8 * int(stream); at < len(a) {
		return entry.Number(binary.BigEndian.Uint64([]byte(a[at : at+8])))
	}
	return 0
}

// ChoseFinal records a call that may have ended credit on arrival at an outpost, on the clock of Attempt.
// Only then, or in a restore, may arrived money be taken back.
func (c *Checker) ChoseFinal(home entry.Outpost, called, returned int64) {
	o := &c.outposts[home]
	o.mu.Lock()
	defer o.mu.Unlock()
	o.choseFinal = append(o.choseFinal, period{called, returned})
}

// arrival is a credit from another outpost. In a watchedAccount, amount is the sum of its stream's up to it.
type arrival struct {
	number   entry.Number
	position entry.Position
	stamp    entry.Stamp
	to       entry.Account
	amount   entry.Amount
}

func (a *arrival) within(reach Reach, stream entry.Outpost) bool {
	return reach.covers(a.position, a.stamp) || a.number <= reach.Arrived.count(stream)
}

func (w *watchedAccount) arrive(stream entry.Outpost, a arrival) {
	if w.arrivals == nil {
		w.arrivals = map[entry.Outpost][]arrival{}
	}
	if list := w.arrivals[stream]; list != nil {
		a.amount += list[len(list)-1].amount
	}
	w.arrivals[stream] = append(w.arrivals[stream], a)
}

// arrivedAt sums the credits that were final, advised or had arrived.
func (w *watchedAccount) arrivedAt(reach Reach) (sum entry.Amount) {
	if reach.Arrived == "" || !w.chosen {
		return 0
	}
	for stream, list := range w.arrivals {
		if n := sort.Search(len(list), func(i int) bool { return !list[i].within(reach, stream) }); n > 0 {
			sum += list[n-1].amount
		}
	}
	return sum
}

// arrivals follows what the history's own outpost may have spent on arrival.
type arrivals struct {
	// through is the highest stamp of such a credit. It is 0 until the outpost has chosen that, and endless until it has chosen otherwise.
	through entry.Stamp
	// waiting is by stream: the credits that no answer has yet shown as final or arrived. unarrived sums them by payee.
	waiting   [entry.MaxOutposts][]arrival
	unarrived map[entry.Account]entry.Amount
}

// choose follows a Choice.
func (r *replay) choose(e *record) {
	onArrival := string(e.memo) == entry.OnArrival
	if !e.from.None() || !e.to.None() || e.amount != 0 || !onArrival && string(e.memo) != entry.OnceFinal {
		r.fail(RuleFormat, "%s is a %s", r.id(e), r.describe(e.fields()))
	}
	if e.stream != r.history.Outpost {
		return
	}
	if !onArrival {
		r.arrivals.through = min(r.arrivals.through, e.stamp)
		return
	}
	r.arrivals.through = math.MaxInt64
	for account, w := range r.watched {
		if account.Home() == e.stream {
			w.chosen = true
		}
	}
}

// noteArrival follows a credit from another outpost.
func (r *replay) noteArrival(e *record, watched bool) {
	a := arrival{r.streams[e.stream].count, r.reader.position, e.stamp, e.to, e.amount}
	if watched {
		r.watched[e.to].arrive(e.stream, a)
	}
	if !r.followsArrivals() || e.to.Home() != r.history.Outpost {
		return
	}
	waiting := r.arrivals.waiting[e.stream]
	waiting = append(waiting, a)
	if r.arrivals.unarrived[e.to] += e.amount; len(waiting) > maxUnarrived {
		r.arrivals.unarrived[waiting[0].to] -= waiting[0].amount
		waiting = waiting[1:]
	}
	r.arrivals.waiting[e.stream] = waiting
}

// followsArrivals reports whether the credits that may be on their way must be remembered.
func (r *replay) followsArrivals() bool {
	return r.AnswersTellArrivals || r.arrivals.through != 0 && r.outposts[r.history.Outpost].holdings != nil
}

// unarrivedOf is how much an account was paid that was not final or advised within a reach, and had not cleared on arrival.
func (as *arrivals) unarrivedOf(account entry.Account, reach Reach) entry.Amount {
	for s, list := range as.waiting {
		for ; len(list) > 0 && list[0].within(reach, entry.Outpost(s)) && (reach.covers(list[0].position, list[0].stamp) || list[0].stamp <= as.through); list = list[1:] {
			as.unarrived[list[0].to] -= list[0].amount
		}
		as.waiting[s] = list
	}
	return as.unarrived[account]
}
