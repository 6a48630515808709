//go:build long

package link

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

var (
	plannedFile = flag.String("contacts", "", "the contact plan that TestFullContacts gives the outposts; none if empty")
	actualFile  = flag.String("actual-contacts", "", "the contact plan that the links of TestFullContacts follow")
	nodeMap     = flag.String("map", "mgs1=earth-1,mgs2=earth-2,mre1=mars,mre2=mars,mre3=mars", "the outposts of the files' nodes")
	firstDay    = flag.Float64("from-day", 0, "where in the files to start")
	days        = flag.Float64("days", 30, "for how long payments are measured")
)

// TestFullContacts runs the reference network at peak load, with Mars reached only by the contacts of
// a file.
func TestFullContacts(t *testing.T) {
	if *actualFile == "" {
		t.Skip("give -actual-contacts, and -contacts")
	}
	options := contacts.Options{Map: map[string]string{}}
	var stations []entry.Outpost
	for pair := range strings.SplitSeq(*nodeMap, ",") {
		node, name, _ := strings.Cut(pair, "=")
		options.Map[node] = name
		for _, o := range []entry.Outpost{earth1, earth2, luna} {
			if network.Reference().Name(o) == name && !slices.Contains(stations, o) {
				stations = append(stations, o)
			}
		}
	}
	net, skipped := marsBy(network.Reference(), stations...), scale(24*time.Hour, *firstDay)
	read := func(path string) (list []contacts.Contact) {
		plan, _, err := contacts.ReadFile(path, net, options)
		if err != nil {
			t.Fatal(err)
		}
		for _, id := range plan.Links() {
			for c := range plan.Contacts(id, entry.Time(skipped)) {
				c.Start = max(c.Start, entry.Time(skipped))
				list = append(list, c)
			}
		}
		return shifted(list, -skipped)
	}
	var planned []contacts.Contact
	if *plannedFile != "" {
		planned = read(*plannedFile)
	}
	runContacts(t, net, planned, read(*actualFile), scale(24*time.Hour, *days))
}

// TestFullDailyPasses has one pass of eight hours a day.
func TestFullDailyPasses(t *testing.T) {
	var list []contacts.Contact
	for day := range 4 {
		list = append(list, twoWay(earth1, mars, float64(day*24*60), float64((day*24+8)*60))...)
	}
	for i := range list {
		list[i].Rate, list[i].Delay = 2_000_000, 22*time.Minute
	}
	runContacts(t, marsBy(network.Reference(), earth1), list, list, 48*time.Hour)
}

func runContacts(t *testing.T, net *network.Network, planned, actual []contacts.Contact, span time.Duration) {
	w, truth := newWorld(t, net, 1, 0, Options{}), newPlan(t, 0, actual)
	w.follow(truth)
	w.announce(planned)
	all := w.recordFinality(span, 48*time.Hour).beyond(newIdeal(net, truth, w.rate))
	checkExcess(t, all, 0.99, 5*time.Minute)
	for o, e := range all {
		within, _ := slices.BinarySearch(e, 5*time.Minute+1)
		t.Logf("%s: %d of %d moments are over 5 minutes late", net.Name(entry.Outpost(o)), len(e)-within, len(e))
	}
	for _, id := range truth.Links() {
		c := w.models[id].Counters
		t.Logf("%s>%s: %d MB sent, %.2f%% into the dark, %d datagrams overflowed",
			net.Name(id.From), net.Name(id.To), c.Sent.Bytes/1e6, 100*float64(c.Dark.Bytes)/float64(c.Sent.Bytes), c.Overflow.Datagrams)
	}
}
