package outlook

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/status"
)

// linkState is the one verdict on a link. Whatever shows a link takes it from here.
type linkState struct {
	// state is one of the api.Link constants.
	state string
	// asOf is when the datagrams that the verdict rests on were sent.
	asOf entry.Time
	// missed is the booked time in which a planned link went unheard, if that is more than a pass may be late.
	missed time.Duration
}

// judgeLink goes by what the link's receiver has seen, and by nothing else. news has the verdict on every outpost.
func (o *Outlook) judgeLink(l network.Link, seen link.Sighting, news []News) linkState {
	v := linkState{state: api.LinkUnknown, asOf: seen.AsOf}
	if !o.members(l.From, l.To, o.home) && !seen.Lit {
		return v
	}
	late := o.bookedSilence(l, seen).Missed > o.margin()
	if late && o.Plan.Covers(l.ID(), o.Now) {
		if missed := o.missedBy(l, seen.Since, seen.AsOf); missed > o.margin() {
			v.missed = missed
		}
	}
	heard := l.To == o.home || news[l.To].State == api.NewsCurrent || news[l.To].State == api.NewsLate
	began := max(seen.PassBegan, o.memberSince(l.From), o.memberSince(l.To))
	gap := seen.Gap && (!seen.IgnoresGaps || !heard || !seen.Lit || seen.Doubted) // a link may be lit against the plan
	switch far := &o.statuses[l.To]; {
	case gap && v.missed == 0:
		v.state = api.LinkGap
	case gap: // a gap doesn't mend a link
		v.state = api.LinkDark
	case !heard || seen.Doubted || seen.AsOf < began: // the receiver's word is of another time
	case seen.Lit && len(far.Behind) > 0 && far.Behind[l.From]:
		v.state = api.LinkBehind
	case seen.Lit:
		v.state = api.LinkUp
	case seen.Since >= began || late: // it has gone silent, or is too late in starting
		v.state = api.LinkDark
	}
	return v
}

// bookedSilence is the time in which a link should have been heard and was not, up to its receiver's last word.
func (o *Outlook) bookedSilence(l network.Link, seen link.Sighting) contacts.Silence {
	if seen.AsOf == 0 || seen.Lit {
		return contacts.Silence{}
	}
	return o.unheardBetween(l, max(seen.Since, o.memberSince(l.From), o.memberSince(l.To)), seen.AsOf)
}

// missedBy is the booked time between two times of sending that counts against a silent link. A planned
// conjunction at either end excuses it.
func (o *Outlook) missedBy(l network.Link, since, until entry.Time) time.Duration {
	begins, _ := o.Plan.Period()
	since = max(since, begins)
	for p := range o.blackouts(l.From, l.To) {
		if p.Start <= o.Now {
			since = max(since, p.End)
		}
	}
	return o.unheardBetween(l, since, until).Missed
}

func (o *Outlook) unheardBetween(l network.Link, since, until entry.Time) contacts.Silence {
	alone := contacts.Forecast{Plan: o.Plan, Links: []network.Link{l}, Now: until.Add(l.Delay)}
	return alone.Silence(l.From, l.To, since)
}

// lostAltogether reports whether a link's far end has been silent for longer than its news would take by a detour.
func (o *Outlook) lostAltogether(l network.Link) bool {
	detours := contacts.Forecast{Now: o.Now}
	for _, other := range o.Links {
		if other.From != l.To || other.To != l.From {
			detours.Links = append(detours.Links, other)
		}
	}
	due := detours.Route(l.To, l.From, o.lastHeard(l.To)).Arrival
	if due == contacts.Forever {
		due = o.unplanned(l.To, l.From, o.lastHeard(l.To)).Arrival
	}
	return due < o.Now.Add(-o.margin())
}

// DescribeLinks adds the verdict on every link to a status, and the figures of those that start here if sending is set.
func (o *Outlook) DescribeLinks(s *api.Status, links link.Status, hearing status.Hearing, loads *Loads, news []News, sending bool) {
	for i, seen := range links.Sightings {
		l := links.Network.Links[i]
		if l.To == o.home && !seen.Lit && seen.AsOf != 0 && o.Plan.Len() > 0 { // the other replicas may have listened for longer
			seen.Since = o.Now.Add(-hearing.Unheard(l.From, o.Now) - l.Delay)
		}
		v := o.judgeLink(l, seen, news)
		for _, out := range links.Links {
			if sending && out.ID == l.ID() {
				described := o.describeLink(l, v.state, out, loads.of(l.To))
				v.state, s.Links = described.State, append(s.Links, described)
			}
		}
		s.LinkStates = append(s.LinkStates, &api.LinkState{
			From: links.Network.Name(l.From), To: links.Network.Name(l.To), State: v.state, AsOf: entry.Timestamp(v.asOf), Missed: durationpb.New(v.missed),
			Delay: durationpb.New(l.Delay),
		})
	}
}

// behindAfter is how much of a link's time a backlog must need, for the link to count as behind.
const behindAfter = 30 * time.Second

// describeLink gives the figures of a link that starts here.
//
// A sender leaves out of its backlog all that is on its way. That can be the whole backlog, after a blackout and
// as a pass begins. So unless the link is known to be up, the backlog is everything that the far end has yet to confirm.
func (o *Outlook) describeLink(l network.Link, state string, sender link.OutboundStatus, load linkLoad) *api.LinkStatus {
	out := &api.LinkStatus{
		From: o.net.Name(l.From), To: o.net.Name(l.To), State: state, UnconfirmedEntries: sender.UnconfirmedEntries, Use: sender.Use, Loss: sender.Loss,
		Delay: durationpb.New(sender.Delay), Rate: sender.Rate, FileDelay: durationpb.New(sender.FileDelay), FileRate: sender.FileRate,
		Dark:      state == api.LinkDark || state == api.LinkGap || state == api.LinkUnknown && sender.Dark && o.lostAltogether(l),
		Shortfall: load.shortfall,
	}
	if state == api.LinkUp && (sender.CatchUp-sender.Delay > behindAfter || load.shortfall > 0) {
		out.State = api.LinkBehind
	}
	if out.BacklogEntries = sender.BacklogEntries; out.State != api.LinkUp {
		out.BacklogEntries = sender.UnconfirmedEntries
	}
	out.BacklogBytes = uint64(sender.BytesPerEntry * float64(out.BacklogEntries))
	unsent := sender.BacklogEntries
	if state == api.LinkDark || state == api.LinkGap {
		unsent = out.BacklogEntries
	}
	if out.BacklogEntries == 0 {
		out.CatchUp = durationpb.New(0)
	} else if out.State == api.LinkUp { // it is sent within seconds
		out.CatchUp = durationpb.New(sender.CatchUp)
	} else if takes, known := o.timeToSend(l, sender, float64(unsent), load); known {
		out.CatchUp = durationpb.New(takes + sender.Delay)
	}
	return out
}
