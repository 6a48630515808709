package report

import (
	"fmt"
	"strings"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// addCurrency has an outpost announce its currency, and raises an alarm if another has named one that this replica lacks.
// A network that names its currency late does so in files, which only this compares.
func (r *Reporter) addCurrency(o *status.Outpost, s *ledger.Summary) {
	n := r.Atlas.Addresses() // which follows the file
	if s != nil && s.EveryOutpostReads(ledger.Format7) {
		o.Currency = n.Currency
	}
	var others []string
	for _, heard := range r.Links.Status().Outposts {
		if named := status.CurrencyOf(heard.Peer.Data, r.File.Founders()); named != "" && named != n.Currency && n.Active().Has(heard.Peer.From) {
			others = append(others, fmt.Sprintf("%s has %s", n.Name(heard.Peer.From), named))
		}
	}
	if others == nil {
		return
	}
	own := "none"
	if n.Currency != "" {
		own = string(n.Currency)
	}
	o.Alarms = append(o.Alarms, status.Alarm{Kind: status.AlarmCurrency, Detail: fmt.Sprintf(
		"the outposts differ in their currency: this replica has %s, and %s; give every folder's network.toml the right one", own, strings.Join(others, ", "))})
}
