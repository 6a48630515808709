package check

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestWhatAnOutpostMayShowOfDetails(t *testing.T) {
	const payer, payee, third = 0, 1, 2
	id, given, other := entry.ID{Number: 9}, entry.Details{EndToEndID: "a"}, entry.Details{EndToEndID: "b"}
	present, pending, lost := DetailsShown{At: payee, State: entry.DetailsPresent, Details: given}, DetailsShown{At: payee, State: entry.DetailsPending}, DetailsShown{At: payee, State: entry.DetailsLost}
	for name, c := range map[string]struct {
		shown             []DetailsShown
		restored, keyLost bool
		sound             bool
	}{
		"pending, and then present":  {shown: []DetailsShown{pending, pending, present, present}, sound: true},
		"lost with its key":          {shown: []DetailsShown{pending, lost}, restored: true, keyLost: true, sound: true},
		"elsewhere":                  {shown: []DetailsShown{{At: third, State: entry.DetailsElsewhere}}, sound: true},
		"a stranger's":               {shown: []DetailsShown{{At: payee, State: entry.DetailsPresent, Details: other}}},
		"none":                       {shown: []DetailsShown{{At: payee}}},
		"at a third outpost":         {shown: []DetailsShown{{At: third, State: entry.DetailsPresent, Details: given}}},
		"pending at home":            {shown: []DetailsShown{{At: payer, State: entry.DetailsPending}}},
		"pending for ever":           {shown: []DetailsShown{pending, {At: payee, State: entry.DetailsPending, AtRest: true}}},
		"pending again":              {shown: []DetailsShown{present, pending}},
		"pending both before and so": {shown: []DetailsShown{pending, present, pending}},
		"lost with no restore":       {shown: []DetailsShown{lost}},
		"lost, though its key isn't": {shown: []DetailsShown{lost}, restored: true},
		"lost, and then present":     {shown: []DetailsShown{lost, present}, restored: true, keyLost: true},
	} {
		checker := New(network.Reference())
		d := checker.NewDetails()
		if d.Paid(id, DetailsPaid{Details: given, KeyLost: c.keyLost}); c.restored {
			d.Restored(payer)
		}
		for _, s := range c.shown {
			s.Payee = payee
			d.Saw(id, s)
		}
		if d.Settle(); c.sound != (len(checker.Findings()) == 0) {
			t.Errorf("%s: %v", name, checker.Findings())
		}
	}
}
