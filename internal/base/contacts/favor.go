package contacts

import (
	"errors"
	"iter"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

// The defaults trade the others' waits against passes that end early or start late (journal/favor.md).
const (
	DefaultNotice = 10 * time.Minute
	DefaultDrain  = 15 * time.Minute

	// DefaultLongestPromise admits daily passes with one of them missing, and no conjunction.
	DefaultLongestPromise = 48 * time.Hour

	// maxBacklog is the most that a promise allows for a backlog. Two weeks at peak need under half of it (docs/waiting.md).
	maxBacklog = 4 * time.Hour

	minNotice, maxMargin = 10 * time.Second, 24 * time.Hour
)

// Favor is an operator's word that one outpost should not wait for the others' watermarks. Each of
// them then leads by its delay to that outpost, and promises across its planned gaps.
//
// With Mars booked for 8 hours a day, that takes Earth's mean wait for finality from 5.7 hours to 17 s. A plan has
// no favor by default, since promises can't be taken back and the other outposts wait longer. Give one when
// the favored outpost has most of the payments, and the others are heard only in passes (journal/favor.md).
type Favor struct {
	Outpost entry.Outpost
	// Notice is how long before a gap the promise is made. Drain is how far it reaches into the next contact.
	Notice, Drain time.Duration
	// Longest is how far ahead the operator has let it promise. It is 0 unless that is beyond DefaultLongestPromise.
	Longest time.Duration
}

// Allows is how far ahead the favor may promise.
func (f Favor) Allows() time.Duration { return max(f.Longest, DefaultLongestPromise) }

// Favor is the plan's favor, if it has one.
func (p *Plan) Favor() (_ Favor, ok bool) {
	if p == nil {
		return Favor{}, false
	}
	return p.favor, p.favor != Favor{}
}

// Favoring is p with a favor. Its times are rounded down to milliseconds.
func (p *Plan) Favoring(f Favor) (*Plan, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	next := *p
	next.favor = Favor{f.Outpost, f.Notice.Truncate(time.Millisecond), f.Drain.Truncate(time.Millisecond), f.Longest.Truncate(time.Millisecond)}
	next.encode()
	return &next, nil
}

func (f Favor) check() error {
	if f.Notice < minNotice || f.Notice > maxMargin || f.Drain < 0 || f.Drain > maxMargin {
		return errors.New("the notice must be from 10s to 24h, and the drain from 0s to 24h")
	}
	return nil
}

// append adds nothing for a plan with no favor.
// append adds how long the plan outlasts its last contact, which only a favor needs.
func (f Favor) append(dst []byte, outlasts entry.Time) []byte {
	if f == (Favor{}) {
		return dst
	}
	dst = wire.Uint(wire.Uint(wire.Uint(dst, f.Outpost), millis(entry.Time(f.Notice))), millis(entry.Time(f.Drain)))
	if f.Longest > 0 || outlasts > 0 {
		dst = wire.Uint(dst, millis(entry.Time(f.Longest)))
	}
	if outlasts > 0 {
		dst = wire.Uint(dst, millis(outlasts))
	}
	return dst
}

func readFavor(r *wire.Reader) Favor {
	if len(r.Rest) == 0 {
		return Favor{}
	}
	f := Favor{entry.Outpost(r.Below(entry.MaxOutposts)), time.Duration(readTime(r)), time.Duration(readTime(r)), 0}
	if len(r.Rest) > 0 {
		f.Longest = time.Duration(readTime(r))
	}
	if f.check() != nil {
		r.Fail()
	}
	return f
}

// Duty is what a plan's favor asks of an outpost at some time.
type Duty struct {
	Lead time.Duration
	// Until is what to promise, or 0 if no gap is about to begin. It allows nothing for a backlog.
	Until entry.Time
	// Gap is that gap's length, and Rate that of the route after it.
	Gap  time.Duration
	Rate int64
}

// Duty says how an outpost keeps the favored one from waiting for it. It is zero if there is no favor,
// and once the plan has ended.
func (f Forecast) Duty(of entry.Outpost, t entry.Time) Duty {
	favor, ok := f.Plan.Favor()
	if !ok || !f.Plan.Lasts(t) {
		return Duty{}
	}
	now, soon := f.Route(of, favor.Outpost, t), f.Route(of, favor.Outpost, t.Add(favor.Notice))
	d := Duty{Lead: min(max(now.Delay, soon.Delay), network.MaxLead)}
	// Inside a gap the two arrive together. A promise would then be no sooner than the next watermark.
	if soon.Wait > 0 && soon.Arrival.Sub(now.Arrival) > favor.Notice {
		d.Until, d.Gap, d.Rate = soon.Arrival.Add(min(favor.Drain, soon.Wait)), soon.Wait, soon.Rate
	}
	return d
}

// Lasts reports whether the plan speaks for any link at t or later.
func (p *Plan) Lasts(t entry.Time) bool {
	if t < p.until {
		return true
	}
	for id := range p.links {
		if p.Covers(id, t) {
			return true
		}
	}
	return false
}

// PromiseLimit is the furthest that an outpost may promise at t, or 0 if it has no promise to make. It depends only on the
// plan and the network file's links, and on nothing that is measured, so that it is known when the plan is loaded.
func (p *Plan) PromiseLimit(links []network.Link, of entry.Outpost, t entry.Time) entry.Time {
	d := Forecast{Plan: p, Links: links, Now: Forever}.Duty(of, t)
	return d.Until.Add(min(d.Gap, maxBacklog))
}

// Promise is an outpost's word, given At some time, that it will stamp nothing before Until.
type Promise struct {
	Of        entry.Outpost
	At, Until entry.Time
}

// Reach is how far ahead it promises.
func (p Promise) Reach() time.Duration { return p.Until.Sub(p.At) }

// LongestPromise is the promise from now on whose PromiseLimit is furthest ahead. It is zero if there will be none.
func (p *Plan) LongestPromise(n *network.Network, now entry.Time) (longest Promise) {
	for of := range entry.Outpost(len(n.Outposts)) {
		for next := range p.Promises(n.Links, of, now, Forever) {
			if next.Reach() > longest.Reach() {
				longest = next
			}
		}
	}
	return longest
}

// Promises yields the promises that the favor first asks of an outpost from one time until another, each with its PromiseLimit.
func (p *Plan) Promises(links []network.Link, of entry.Outpost, from, until entry.Time) iter.Seq[Promise] {
	return func(yield func(Promise) bool) {
		favor, ok := p.Favor()
		asPlanned := Forecast{Plan: p, Links: links, Now: Forever}
		// While the routes stay as they are, a promise's end stands still, so it reaches furthest at first.
		for ready := from.Add(favor.Notice); ok && ready != Forever && ready.Add(-favor.Notice) < until; {
			var best routes
			asPlanned.search(&best, of, nowhere, ready)
			if at := ready.Add(-favor.Notice); best[favor.Outpost].Wait > 0 {
				if next := (Promise{of, at, p.PromiseLimit(links, of, at)}); next.Reach() > 0 && !yield(next) {
					return
				}
			}
			ready = asPlanned.nextChange(&best, ready)
		}
	}
}
