package contacts

import (
	"errors"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

// The defaults trade the others' waits against passes that end early or start late (journal/favor.md).
const (
	DefaultNotice = 10 * time.Minute
	DefaultDrain  = 15 * time.Minute

	minNotice, maxMargin = 10 * time.Second, 24 * time.Hour
)

// Favor is an operator's word that one outpost should not wait for the others' watermarks. Each of
// them then leads by its delay to that outpost, and promises across its planned gaps.
type Favor struct {
	Outpost entry.Outpost
	// Notice is how long before a gap the promise is made. Drain is how far it reaches into the next contact.
	Notice, Drain time.Duration
}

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
	next.favor = Favor{f.Outpost, f.Notice.Truncate(time.Millisecond), f.Drain.Truncate(time.Millisecond)}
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
func (f Favor) append(dst []byte) []byte {
	if f == (Favor{}) {
		return dst
	}
	return wire.Uint(wire.Uint(wire.Uint(dst, f.Outpost), millis(entry.Time(f.Notice))), millis(entry.Time(f.Drain)))
}

func readFavor(r *wire.Reader) Favor {
	if len(r.Rest) == 0 {
		return Favor{}
	}
	f := Favor{entry.Outpost(r.Below(entry.MaxOutposts)), time.Duration(readTime(r)), time.Duration(readTime(r))}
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
	if !ok || !f.Plan.lasts(t) {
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

// lasts reports whether the plan speaks for any link at t or later.
func (p *Plan) lasts(t entry.Time) bool {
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

// LongestWait is the longest gap after any contact in its sender's route to an outpost, and whose it is.
func (p *Plan) LongestWait(links []network.Link, to entry.Outpost) (longest time.Duration, of entry.Outpost) {
	asPlanned := Forecast{Plan: p, Links: links, Now: Forever}
	for _, id := range p.Links() {
		for c := range p.Contacts(id, 0) {
			if !p.Gap(id, c.End) {
				continue
			}
			if wait := asPlanned.Route(id.From, to, c.End).Wait; wait > longest {
				longest, of = wait, id.From
			}
		}
	}
	return longest, of
}
