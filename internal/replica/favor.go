package replica

import (
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/outlook"
)

// backlogMargin allows for a gap that is busier than the last day, and for entries that are larger than usual.
const backlogMargin = 2

// followFavor gives the lead and the promise that a contact plan's favor asks for now, for the next step
// to carry. The promise is 0 if there is none to make. It reaches into the next contact by the drain, and
// by the time for the outpost's backlog, if the gap is as busy as the last day was. It never reaches
// further than the operator was shown, whatever has been measured since. One that the favor doesn't allow is not made at all.
func followFavor(f contacts.Forecast, file *network.Network, home entry.Outpost, s *ledger.Summary) (lead time.Duration, promise entry.Time) {
	const day = 24 * time.Hour
	duty := f.Duty(home, f.Now)
	if entry.Stamp(duty.Until) <= s.Watermark.Time {
		return duty.Lead, 0
	}
	limit := f.Plan.PromiseLimit(file.Links, home, f.Now)
	if overreaches(f.Plan, limit.Sub(f.Now)) {
		return duty.Lead, 0
	}
	before, err := s.View.CountAt(home, entry.Stamp(f.Now.Add(-day)))
	if err != nil { // a shorter promise is safe, and damage is reported by the readers that can't do without the block
		return duty.Lead, min(duty.Until, limit)
	}
	backlog := float64(s.View.Count(home)-before) * duty.Gap.Seconds() / day.Seconds()
	return duty.Lead, min(duty.Until.Add(outlook.Airtime(backlogMargin*backlog, duty.Rate)), limit)
}

// overreaches reports whether a promise would reach further than the plan's favor allows.
func overreaches(p *contacts.Plan, reach time.Duration) bool {
	favor, _ := p.Favor()
	return min(reach, ledger.MaxPromise) > favor.Allows()
}

// favorWatch looks a day ahead for a promise that followFavor will refuse. It keeps its answer for a minute,
// since every estimate asks, and a day can have thousands of contacts.
type favorWatch struct {
	mu     sync.Mutex
	plan   *contacts.Plan
	minute entry.Time
	detail string
}

// alarm describes such a promise, if there is one.
func (w *favorWatch) alarm(p *contacts.Plan, file *network.Network, home entry.Outpost, now entry.Time) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	minute := now / entry.Time(time.Minute)
	if w.plan == p && w.minute == minute {
		return w.detail
	}
	w.plan, w.minute, w.detail = p, minute, ""
	for promise := range p.Promises(file.Links, home, now, now.Add(planWarning/2)) {
		if overreaches(p, promise.Reach()) {
			w.detail = fmt.Sprintf("the next long gap needs a promise until %s, which is further ahead than the favor allows, so none will be made; "+
				"if one should, load the plan again with --favor and --longest-promise", words.Time(promise.Until.UTC()))
			break
		}
	}
	return w.detail
}
