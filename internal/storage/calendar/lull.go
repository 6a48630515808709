package calendar

// A list that is in order of account may have any Time on any page. So that a reader who waits for the next
// Time need not read them all, each page of a single At remembers the lull around the Time that was last asked for.
// That is kept only in memory, and changes no answer.

// lull is a stretch in which none of a page's records is due. Its ends are the Due of two records, or Start and End.
type lull struct{ last, next Place }

// Due is the record's place in order of Time.
func (r *Record) Due() Place { return Place{int64(r.Time), r.Stamp} }

func lullAround(due Place, records []Record) *lull {
	l := &lull{Start, End}
	for i := range records {
		if d := records[i].Due(); d.after(due) && l.next.after(d) {
			l.next = d
		} else if !d.after(due) && d.after(l.last) {
			l.last = d
		}
	}
	return l
}

// Outline is what is known of a page without reading it. It may count records that have been cut.
type Outline struct {
	First, Last Place
	// Next is the first Due after the query's DueAfter, or End.
	Next Place
}

// remembers reports whether q reads the whole of a page, and has a use for its lull.
func (q *Query) remembers(p *page) bool {
	return q != nil && q.Skip != nil && p.lull != nil && p.first.after(q.After) && !p.last.after(q.UpTo)
}

// skips reports whether a page can be left unread.
func (q *Query) skips(p *page) bool {
	if q != nil && p.newest <= q.StampedAfter {
		return true
	}
	if !q.remembers(p) {
		return false
	}
	l := p.lull.Load()
	return l != nil && !l.last.after(q.DueAfter) && l.next.after(q.DueAfter) && q.Skip(Outline{p.first, p.last, l.next})
}
