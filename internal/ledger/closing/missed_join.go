package closing

import "meridian.example/meridian/internal/base/entry"

// awaitMissedJoins stops a closing for the survivors that missed a lost outpost's join in format 5, and whose final
// histories have passed its first entry. The only cut that fits such a history drops the whole stream, whereas a
// restore of the survivor drops nothing (journal/bugs/restore-drops-overlooked-outposts-payments.md).
func (l *Leader) awaitMissedJoins() (Wait, error) {
	for i, home := range l.participants() {
		s := entry.Outpost(i)
		if !home.Recovering || l.Starts == nil || l.Starts[s] == 0 || l.self().Roster.Vacant.Has(s) || l.Streams.Count(s) == 0 {
			continue
		}
		first, _, err := l.Streams.Get(s, 1)
		if err != nil {
			return Wait{}, err
		}
		if first.Stamp <= l.Starts[s] { // it is from before this join, so nobody had to wait for it
			continue
		}
		if wait := l.await(MissedJoin, func(_ entry.Outpost, p *Peer) bool { return !p.Recovering && p.wentOnWithout(s, first.Stamp) }); wait.Reason != 0 {
			return wait, nil
		}
	}
	return Wait{}, nil
}

// wentOnWithout reports whether p's final history has passed the stamp of a stream's first entry, with neither that entry
// nor a watermark that denies it. With such a watermark it is the stream that has forked.
func (p *Peer) wentOnWithout(s entry.Outpost, first entry.Stamp) bool {
	denied := p.Relied[s].Count == 0 && p.Relied[s].Time >= first
	return p.Final[s] == 0 && min(p.FinalStamp, p.Frontier) > first && !denied
}
