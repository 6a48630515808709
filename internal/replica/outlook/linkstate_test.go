package outlook

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/link"
)

func TestABacklogLastsUntilTheFarEndHasCaughtUp(t *testing.T) {
	net, statuses := farPair(0)
	l := net.Links[0]
	o := &Outlook{Forecast: contacts.Forecast{Links: net.Links, Now: noon}, net: net, statuses: statuses}
	allOnItsWay := link.OutboundStatus{ID: l.ID(), UnconfirmedEntries: 600, Delay: l.Delay, FileRate: l.Rate, BitsPerEntry: 40}
	for state, want := range map[string]struct {
		backlog uint64
		catchUp time.Duration
	}{
		api.LinkUp:      {},
		api.LinkBehind:  {600, l.Delay},
		api.LinkUnknown: {600, l.Delay},
	} {
		got := o.describeLink(l, state, allOnItsWay, linkLoad{})
		if got.BacklogEntries != want.backlog || got.UnconfirmedEntries != 600 || got.CatchUp == nil || got.CatchUp.AsDuration() != want.catchUp {
			t.Errorf("%s: {%v}", state, got)
		}
	}
}
