package replica

import (
	"cmp"
	"fmt"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
)

// oldestFormat is that of the previous release, the only one that may run beside this one. Older data is raised to it unasked.
func (o *Options) oldestFormat() ledger.Format { return cmp.Or(o.OldestFormat, ledger.Format6) }

// peerFormats works out from their reports which format the other outposts read.
//
// While one of them may be below that of the previous release, this outpost waits. It takes payments and exchanges reports. But it takes in no
// entries, and sends no groups, which that peer might misread. It also stays in that format.
type peerFormats struct {
	place
	// allUpgraded is Config.AllUpgraded.
	allUpgraded bool
	reports     func() []link.OutpostStatus
}

// reads gives, by outpost, the newest format that it is known to read, or 0 if that is not known.
func (f *peerFormats) reads(s *ledger.Summary) []ledger.Format {
	reads := make([]ledger.Format, len(s.Usable))
	for o := range reads {
		// An outpost that was never heard has reported no older format, so a network that starts in the dark doesn't wait.
		// Nor does a newcomer, which may lack the last report of an outpost that is dark.
		if s.EveryOutpostReads(f.oldest) || f.neverHeard(s, entry.Outpost(o)) || int(f.home) >= s.Roster.Founders() && s.Roster.Changed() {
			reads[o] = f.oldest
		}
	}
	// An outpost that has left may never report again. A copy from before that can't take in the last entry while it waits, so a peer's word counts too.
	gone := s.Roster.Retired()
	for _, heard := range f.reports() {
		if peer, err := f.readStatus(heard.Peer.Data, len(reads)); err == nil && int(heard.Peer.From) < len(reads) {
			reads[heard.Peer.From], gone = ledger.Format(peer.ReadsFormat), gone|peer.Answer.Roster.Gone
		}
	}
	for o := range reads {
		if f.allUpgraded || gone.Has(entry.Outpost(o)) { // even a report may be from before the upgrade, since it can be on its way for long
			reads[o] = max(reads[o], f.oldest)
		}
	}
	reads[f.home] = ledger.NewestFormat
	return reads
}

// common is the newest format that every outpost is known to read. It never falls.
func (f *peerFormats) common(s *ledger.Summary) ledger.Format {
	common := ledger.NewestFormat
	if !s.EveryOutpostReads(common) {
		retired := s.Roster.Retired()
		for o, reads := range f.reads(s) {
			if !retired.Has(entry.Outpost(o)) { // it reads nothing more, and will never report again
				common = min(common, reads)
			}
		}
	}
	return max(common, s.CommonFormat)
}

// Alarm names the outposts that run a release which is too old, or else those that are awaited. It gives "" if there are none.
func (f *peerFormats) Alarm(s *ledger.Summary) string {
	if f.net.Format >= int(f.oldest) { // no older release can have run in it
		return ""
	}
	var outdated, awaited []string
	for o, reads := range f.reads(s) {
		if name := f.Network().Name(entry.Outpost(o)); reads == 0 {
			awaited = append(awaited, name)
		} else if reads < f.oldest {
			outdated = append(outdated, name)
		}
	}
	switch {
	case outdated != nil:
		return fmt.Sprintf("finality waits for %s, where a release from before format %d runs; restart every replica there on this release", strings.Join(outdated, ", "), f.oldest)
	case awaited != nil:
		return fmt.Sprintf("finality waits until %s can be heard, since not every outpost had reported format %d; "+
			"if no older release runs anywhere, restart the replicas here with `meridian node --all-upgraded`", strings.Join(awaited, ", "), f.oldest)
	}
	return ""
}
