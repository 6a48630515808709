package policy

import (
	"slices"
	"sort"
	"time"
)

// Span is a stretch of sending time.
type Span struct{ Start, End time.Duration }

// Length is how long it lasts.
func (s Span) Length() time.Duration { return s.End - s.Start }

// Outages is the sending times at which a link was dark, in order.
type Outages []Span

// maxOutages bounds the memory of a link that flaps very often.
const maxOutages = 128

// With adds an outage, or what is now known of the last one. Its ends may each be wrong by blur.
func (o Outages) With(dark Span, blur time.Duration) Outages {
	o = slices.DeleteFunc(o, func(old Span) bool { return old.End >= dark.Start+blur })
	start := dark.Start - blur
	if n := len(o); n > 0 && o[n-1].End >= start {
		start, o = min(start, o[n-1].Start), o[:n-1]
	}
	return append(o[len(o)/maxOutages:], Span{start, dark.End + blur})
}

// Since is the outages that had not ended by a time.
func (o Outages) Since(t time.Duration) Outages {
	return o[sort.Search(len(o), func(i int) bool { return o[i].End >= t }):]
}

// Lit is the share of a span that lies outside the outages.
func (o Outages) Lit(s Span) float64 {
	share := 1.0
	for _, dark := range o.Since(s.Start) {
		if dark.Start > s.End {
			break
		}
		share -= float64(min(s.End, dark.End)-max(s.Start, dark.Start)+1) / float64(s.Length()+1)
	}
	return max(share, 0)
}

// Outlook is what a sender makes of its link's outages. News of them is a light time old, or two.
type Outlook struct {
	// Known has the outages that were seen. Dark adds those that a rhythm has brought since, or soon will.
	Known, Dark Outages
	// Silent means that the last outage goes on, and that nothing says when it will end.
	Silent bool
	// Rhythmic means that the link keeps a rhythm, and Due that it is dark now by that rhythm.
	Rhythmic, Due bool
}

// Outlook looks ahead from the newest news, which is of the sending time asOf. An outage shows once it has lasted for notice.
func (o Outages) Outlook(asOf, notice, now time.Duration) Outlook {
	look := Outlook{Known: o, Dark: o, Silent: len(o.Since(asOf)) > 0}
	ended := o[:len(o)-len(o.Since(asOf))]
	r, ok := findRhythm(ended)
	if !ok {
		return look
	}
	next := r.after(ended[len(ended)-1])
	if look.Silent { // a second outage is proof enough, if it begins right on time
		off := (o[len(ended)].Start - next.Start).Abs()
		ok = (off <= r.period/100+10*time.Second || off <= r.tolerance() && r.cycles > 1) && asOf <= next.End+r.tolerance()+notice
	} else {
		ok = r.cycles > 1 && asOf <= next.Start+r.tolerance()+notice
	}
	if !ok {
		return look
	}
	look.Silent, look.Rhythmic, look.Dark = false, true, slices.Clone(o)
	for ; next.Start-r.error <= now; next = r.after(next) {
		dark := Span{max(next.Start-r.error, look.Dark[len(look.Dark)-1].End+1), next.End + r.error}
		if look.Due = now <= dark.End; dark.Length() > 0 {
			look.Dark = append(look.Dark, dark)
		}
	}
	return look
}

// rhythm is a cycle of light and dark, as an orbit or a turning planet makes.
type rhythm struct {
	period time.Duration
	cycles int           // how many in a row have been alike
	error  time.Duration // the most that any of them has differed from the last
}

// findRhythm reports false if the outages are too few or too irregular.
func findRhythm(o Outages) (r rhythm, ok bool) {
	last := len(o) - 1
	if last < 1 {
		return r, false
	}
	r.period = o[last].End - o[last-1].End
	first := last - 1
	for ; first > 0; first-- {
		differs := max((o[first].End - o[first-1].End - r.period).Abs(), (o[first].Length() - o[last].Length()).Abs())
		if differs > r.tolerance() {
			break
		}
		r.error = max(r.error, differs)
	}
	r.cycles = last - first
	r.period = (o[last].End - o[first].End) / time.Duration(r.cycles)
	// What came before a blackout says nothing against the first cycle after it.
	// The silence before a network starts is no outage, and began before time 0.
	return r, r.cycles > 1 || first == 0 && o[0].Start > 0 || o[first].Length() > r.period
}

// tolerance lets orbits drift, while two random cycles pass for a rhythm about once in fifty times.
func (r rhythm) tolerance() time.Duration { return r.period/20 + 5*time.Second }

func (r rhythm) after(dark Span) Span { return Span{dark.Start + r.period, dark.End + r.period} }
