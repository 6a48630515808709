package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
)

func TestAnOutpostThatHasNotJoinedIsNoWayAroundALeaver(t *testing.T) {
	w := ringWorld(t, 3, 2)
	w.Restart(newcomer)
	w.Add(newcomer)
	w.Converge()
	site := roster.SiteIn(w.Net, newcomer+1)
	for _, far := range []entry.Outpost{Far, newcomer} {
		site.Links = append(site.Links, network.Link{From: site.Slot, To: far, Rate: 40_000}, network.Link{From: far, To: site.Slot, Rate: 40_000})
	}
	w.Must(w.changeAt(Near, roster.Command{Seat: &site}))
	w.requireRefusal(w.changeAt(Near, roster.Command{Leave: w.RichAccount(Far)}), "no path of links would join")
}

func TestTurningAwayTheOnlyRelayOfAnotherIsRefused(t *testing.T) {
	w := ringWorld(t, 3, 2)
	behind := roster.SiteIn(w.Net, newcomer+1)
	behind.Links[0].To, behind.Links[1].From = newcomer, newcomer
	w.Must(w.seat(Near, newcomer))
	w.Must(w.changeAt(Near, roster.Command{Seat: &behind}))
	w.requireRefusal(w.changeAt(Near, roster.Command{Withdraw: new(newcomer)}), "no path of links would join")
	w.Must(w.changeAt(Near, roster.Command{Withdraw: &behind.Slot}))
	w.Must(w.changeAt(Near, roster.Command{Withdraw: new(newcomer)}))
}
