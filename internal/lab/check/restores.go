package check

import (
	"cmp"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// never is the time of something that has not happened.
const never = math.MaxInt64

// Restores is the evidence of a run in which outposts lose all their disks.
// Settle works out what was lost, judges whether it could be, and hands the
// rest to the Checker, which holds it to every ordinary promise.
//
// It keeps everything in memory, and is not safe for concurrent use. Times are
// readings of one clock that never repeats. No two requests may have the same
// fields, and after the last restore each must be sent once more and answered.
type Restores struct {
	checker  *Checker
	lives    [][]*Life // by outpost, oldest first
	requests []*request
	byKey    map[string]*request
}

// Life is one outpost from a restore, or from the genesis, until it loses its disks.
type Life struct {
	home  entry.Outpost
	index int
	// served is when it was first seen to serve.
	served, ended int64
	// vaulted is the time before which its vault had every answer, or 0.
	vaulted int64
	// branch is the restores before its own, if that is known to have opened it.
	branch            Branch
	openedBy          uint64
	knew              map[uint64]bool // by closing
	opened, overruled bool
	retired           bool
	backup            Backup
	copies            []Copy // of its stream, as it ended
	parts             []part // likewise
	held              [entry.MaxOutposts]entry.Number
	views             []View
	releases          []suspect
	// cancelled has the keys that it called cancelled.
	cancelled []string
	replies   []*reply
}

// Copy says that another outpost holds a stream's first Count entries.
type Copy struct {
	Holder *Life
	Count  entry.Number
}

// part is some entries of a stream that another outpost holds, perhaps behind a gap.
type part struct {
	holder *Life
	entry.Range
}

// HeldBy records entries of the stream, as the life ended, that another outpost holds or was restored with.
func (l *Life) HeldBy(holder *Life, ranges ...entry.Range) {
	for _, r := range ranges {
		l.parts = append(l.parts, part{holder, r})
	}
	slices.SortFunc(l.parts, func(a, b part) int { return cmp.Compare(a.First, b.First) })
}

// Holds records that the life has had so many entries of a stream.
func (l *Life) Holds(stream entry.Outpost, count entry.Number) {
	l.held[stream] = max(l.held[stream], count)
}

// Backup describes what a life was restored from. The zero Backup promises nothing.
type Backup struct {
	// Of is the life that it was made in.
	Of *Life
	// It holds at least the first Count entries of the stream as that was when the outpost was lost.
	Count entry.Number
	// Salvaged means that it is a whole disk, with commands that may never have been committed.
	Salvaged bool
	// Branch is the restores that it is sure to know of.
	Branch Branch
}

// Reply is one answer to a request. With reason possible_duplicate, ID is the entry that it points to.
type Reply struct {
	ID       entry.ID
	Opened   entry.Account // by an Open
	Reason   string
	Replayed bool
	// Batch is the numbers that the answer gave the rows of an atomic batch, or zero.
	Batch entry.Range
	// Invalid means that the answer does not settle the key.
	Invalid          bool
	Final            entry.Position
	Cleared          entry.Stamp
	Arrived          Arrived
	Called, Returned int64
}

// View is what one read showed.
type View struct {
	BalanceRead
	// Account is one of the outpost's own, and Balance its final balance.
	Account entry.Account
	Balance entry.Amount
	// Hash is the history's at Final.
	Hash entry.Hash
	// FinalBefore is a time before which it showed every outpost's entries as final, or 0.
	FinalBefore entry.Time
	// Asked is an id that the outpost had given before the read began, or zero. Found is its entry, if any.
	Asked entry.ID
	Found *Fields
}

type request struct {
	key string
	Fields
	sends   []send // the first to each life
	replies []*reply
}

type send struct {
	to *Life
	at int64
}

type reply struct {
	Reply
	by   *Life
	to   *request
	kept bool // its entry is in the final history
}

func (p *reply) names() bool { return p.ID.Number != 0 }

// NewRestores begins the first life of every outpost.
func (c *Checker) NewRestores() *Restores {
	r := &Restores{checker: c, lives: make([][]*Life, len(c.outposts)), byKey: map[string]*request{}}
	for home := range r.lives {
		r.begin(entry.Outpost(home))
	}
	return r
}

func (r *Restores) begin(home entry.Outpost) {
	r.lives[home] = append(r.lives[home], &Life{home: home, index: len(r.lives[home]), served: never, ended: never, knew: map[uint64]bool{}})
}

// Life gives an outpost's current life.
func (r *Restores) Life(home entry.Outpost) *Life { return r.lives[home][len(r.lives[home])-1] }

// Lose ends an outpost's life and begins its next.
func (r *Restores) Lose(home entry.Outpost, at int64, copies []Copy) {
	l := r.Life(home)
	l.ended, l.copies = at, copies
	r.begin(home)
}

// RestoredFrom records the backup that the life began with.
func (l *Life) RestoredFrom(b Backup) { l.backup = b }

// Serves records that the life's recovery was over by some time.
func (l *Life) Serves(at int64) { l.served = min(l.served, at) }

// Showed records a read that succeeded.
func (l *Life) Showed(v View) {
	l.Serves(v.Returned)
	l.views = append(l.views, v)
}

// Sent records one sending of a request. An Open's To is none.
func (r *Restores) Sent(to *Life, key string, f Fields, at int64) {
	q := r.byKey[key]
	if q == nil {
		q = &request{key: key, Fields: f}
		r.byKey[key], r.requests = q, append(r.requests, q)
	}
	if q.sentTo(to) == never {
		q.sends = append(q.sends, send{to, at})
	}
}

func (q *request) sentTo(l *Life) int64 {
	for _, s := range q.sends {
		if s.to == l {
			return s.at
		}
	}
	return never
}

// Answered records the answer to a request that was Sent.
func (r *Restores) Answered(by *Life, key string, answer Reply) {
	p := &reply{Reply: answer, by: by, to: r.byKey[key]}
	by.Serves(p.Returned)
	by.replies, p.to.replies = append(by.replies, p), append(p.to.replies, p)
}

// later gives the lives of the same outpost that came after l.
func (r *Restores) later(l *Life) []*Life { return r.lives[l.home][l.index+1:] }

// recovered is when the outpost first served again after l.
func (r *Restores) recovered(l *Life) int64 {
	at := int64(never)
	for _, next := range r.later(l) {
		at = min(at, next.served)
	}
	return at
}

// salvagedAfter reports whether a later life may have brought in commands that l never committed.
func (r *Restores) salvagedAfter(l *Life) bool {
	for _, next := range r.later(l) {
		if next.backup.Salvaged {
			return true
		}
	}
	return false
}

// safe is how many entries had to outlast the end of l: all that the copies have between them
// without a gap. Those are the backup, and what the peers hold that survived the recovery.
func (r *Restores) safe(l *Life) entry.Number {
	if l.overruled {
		return 0
	}
	count := max(r.inEveryBackup(l), r.atSurvivors(l))
	for _, p := range l.parts {
		if p.First <= count+1 && r.outlasts(p.holder, l) {
			count = max(count, p.Last)
		}
	}
	return count
}

// inEveryBackup is how many entries the outpost was restored with after l, however often that was started again.
func (r *Restores) inEveryBackup(l *Life) entry.Number {
	count := entry.Number(math.MaxUint64)
	for _, next := range r.later(l) {
		if count = min(count, next.backup.Count); next.overruled {
			break
		} else if next.served != never {
			return count
		}
	}
	return 0
}

// outlasts reports whether a peer survived the recovery that followed l.
func (r *Restores) outlasts(peer, l *Life) bool {
	return peer.ended >= r.recovered(l) && !peer.overruled
}

// atSurvivors is how many entries a peer held at the end of l, that survived the recovery.
func (r *Restores) atSurvivors(l *Life) (count entry.Number) {
	for _, c := range l.copies {
		if r.outlasts(c.Holder, l) {
			count = max(count, c.Count)
		}
	}
	return count
}
