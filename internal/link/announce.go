package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/pace"
)

// A report lists every stream, and every outpost makes one, so their bytes grow with the square of the
// outposts. Where they would take much of a link, they go less often (journal/growth.md).
const (
	// A link's own reports may take 1/reportShare of its rate, and those that it relays twice that. A link
	// slower than leastReportRate, in bits a second, is allowed as much as one of that rate.
	reportShare     = 400
	leastReportRate = 2_000_000
	// maxStretch bounds how much less often they go, since each relay adds its wait to a report's age.
	maxStretch = 4
)

// announcing is when a link next sends each kind of announcement.
type announcing struct {
	nextOwn   time.Duration // this outpost's report, on a short link
	nextRelay time.Duration // the reports that the link has a role for
	nextFlood time.Duration // every watermark
	floods    int           // since every report last went
}

// stretch is how many periods the link takes to afford some bytes of reports.
func (s *liveLane) stretch(bytes int, period time.Duration) int {
	needs := pace.Transmission(bytes*reportShare, float64(max(s.current.rate, leastReportRate))/8)
	return min(int(needs/period)+1, maxStretch)
}

// relayStretch is the stretch of other outposts' reports. It is 1 while one is being restored, which
// takes several rounds of them.
func (s *liveLane) relayStretch() int {
	bytes := 0
	for _, r := range s.announcer.reports {
		if r != nil && r.recovering {
			return 1
		} else if r != nil {
			bytes += r.size()
		}
	}
	return s.stretch(bytes/2, s.timing.round)
}

// appendAnnouncements adds watermarks and reports to a payload. They go often on the two quickest
// paths to the far end, and occasionally on every link, so that they arrive even when beliefs
// about the links are wrong.
func (s *liveLane) appendAnnouncements(payload []byte, now time.Duration) []byte {
	payload = s.appendRoster(payload)
	// These are the least roles for which watermarks and reports go.
	watermarks, reports, stretch := standby, quickest+1, s.relayStretch()
	if s.crowded(now) { // a watermark is of no use without its entries
		watermarks = quickest
	}
	if now >= s.nextRelay {
		if s.nextRelay, reports = now+time.Duration(stretch)*s.timing.round, standby; stretch > 1 {
			reports = quickest
		}
	}
	if now >= s.nextFlood {
		if s.nextFlood, watermarks = now+s.timing.flood, unneeded; s.floods%stretch == 0 {
			s.floods, reports = 0, unneeded
		}
		s.floods++
		// A newer watermark may count entries that only its home has, so the one that is usable here goes too.
		for _, m := range s.usable {
			if m.Stream != s.link.To && s.maySend(m.Stream) {
				payload = appendWatermark(payload, m)
			}
		}
	}
	for i, r := range s.announcer.reports {
		origin := entry.Outpost(i)
		own, role := origin == s.Home, s.routes.role(s.index, origin)
		for _, m := range s.announcer.watermarks[2*i:][:2] {
			if m != nil && (own || role >= watermarks) {
				payload = appendWatermark(payload, *m)
			}
		}
		switch {
		case r == nil || origin == s.link.To:
		case own && (reports == unneeded || s.ownReportDue(r, now)):
			s.nextOwn = now + s.ownReportPeriod(r) - s.timing.tick/2
			payload = s.appendReport(payload, r, now)
		case !own && role >= reports:
			payload = s.appendReport(payload, r, now)
		}
	}
	return payload
}

// ownReportPeriod is short on a short link, where the far end repairs a gap as soon as a report shows it.
func (s *liveLane) ownReportPeriod(r *report) time.Duration {
	if s.long() {
		return s.timing.round
	}
	return time.Duration(s.stretch(r.size(), s.timing.report)) * s.timing.report
}

// ownReportDue waits for a fresh report on a short link, unless that has taken a round.
func (s *liveLane) ownReportDue(r *report, now time.Duration) bool {
	return now >= s.nextOwn && (s.long() || r.made == now || now >= s.nextOwn+s.timing.round-s.timing.report)
}

// appendReport adds a report, and the records that complete it.
func (s *channel) appendReport(payload []byte, r *report, now time.Duration) []byte {
	payload = r.append(append(payload, tagReport), now)
	if payload = r.appendContactsVersion(payload); r.measured {
		payload = r.appendMeasurements(payload)
	}
	return r.parcels.appendRecord(r.tally.append(r.appendVerdicts(r.appendMissed(appendSheaves(r.kept.append(payload), r.kept.sheaves)))))
}

// size is about how many bytes a report takes while nothing is missing.
func (r *report) size() int {
	const perStream, perLink, perRoute = 5, 32, 10
	return len(r.status) + perStream*len(r.held) + perLink*len(r.inbound) + perRoute*len(r.parcels.held)
}
