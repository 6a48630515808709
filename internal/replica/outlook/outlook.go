// Package outlook draws conclusions from the outposts' statuses, the light times and the plans: when an entry should
// be final, whether an outpost or a link is late, how long a backlog will last, and whom a join or a leave waits for.
//
// It reads only what it is given. Loads alone remembers anything from one call to the next.
package outlook

import (
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/status"
)

// Outlook is what one outpost knows of the network, from statuses of different ages.
type Outlook struct {
	contacts.Forecast
	net      *network.Network
	home     entry.Outpost
	statuses []status.Outpost
	// own is nil before the ledger has been opened.
	own *ledger.Summary
	// least is by stream, or nil: the watermark that the roster gives it, whatever has been heard.
	least []entry.Stamp
	// roster is nil while the founders are the only members.
	roster *roster.Roster
}

// New is the outlook at home, whose ledger has the summary own, which may be nil. The statuses are by outpost.
func New(f contacts.Forecast, net *network.Network, home entry.Outpost, own *ledger.Summary, statuses []status.Outpost) *Outlook {
	o := &Outlook{Forecast: f, net: net, home: home, own: own, statuses: statuses}
	if len(net.Outposts) > len(statuses) { // the roster has just grown
		o.net = net.UpTo(len(statuses))
		o.Links = o.net.Links
	}
	if own != nil && own.Roster.Changed() {
		o.roster = &own.Roster
		o.least = entry.Fit(own.Roster.Bounds(make([]entry.Stamp, len(own.Usable))), len(statuses))
	}
	return o
}
