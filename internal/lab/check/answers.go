package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
)

// Fields is what a client asked to have recorded.
type Fields struct {
	Kind     entry.Kind
	From, To entry.Account
	Amount   entry.Amount
	Memo     string
	Release  entry.Time   // of a dated payment
	Held     entry.Amount // by a hold
}

// FieldsOf gives those of an entry.
func FieldsOf(e *entry.Entry) *Fields {
	return new((&record{kind: e.Kind, from: e.From, to: e.To, amount: e.Amount, memo: []byte(e.Memo), extras: e.Extras}).fields())
}

// Answer is what settled a request: a number if it was accepted, or else a reason.
type Answer struct {
	Number   entry.Number
	Reason   string
	Replayed bool
	Final    entry.Position // the final position that came with it
	Cleared  entry.Stamp    // and the advised time, or 0
	Arrived  Arrived
}

func (a Answer) reach() Reach { return Reach{a.Final, a.Cleared, a.Arrived} }

// The reasons that the checker has to understand.
const (
	reasonNoFunds      = "insufficient_funds"
	reasonKeyReused    = "key_reused"
	reasonUnknownPayee = "unknown_payee"
	// These three leave the key unused.
	reasonRequestInDoubt = "request_in_doubt"
	reasonClockInDoubt   = "clock_in_doubt"
	reasonPayeeInDoubt   = "payee_in_doubt"
)

func (a Answer) putOff() bool {
	return a.Reason == reasonClockInDoubt || a.Reason == reasonPayeeInDoubt || a.Reason == reasonRequestInDoubt
}

// Accepted reports whether the request became an entry.
func (a Answer) Accepted() bool { return a.Number != 0 }

func (a Answer) String() string {
	if a.Accepted() {
		return fmt.Sprintf("accepted as number %d", a.Number)
	}
	return "refused with " + a.Reason
}

// Receipt says that an entry was acknowledged. Zero fields are not known.
type Receipt struct {
	Number entry.Number
	Fields
}

// outpost is the evidence from one outpost's answers.
type outpost struct {
	final atomic.Uint64
	sent  atomic.Int64 // its highest watermark while it is dark, or else 0

	mu       sync.Mutex
	firstOwn entry.Number // from here on the stream is ours alone; 0 if it never is
	tally    []bucket
	upkeep   upkeep
	// acceptedBy maps a Reach to the highest number that had been accepted within it.
	acceptedBy map[Reach]entry.Number
	receipts   []held
	choseFinal []period
	holdings   []holding
}

// SoleClient declares that from the number first on, home's stream must hold
// exactly what is passed to Acknowledged.
func (c *Checker) SoleClient(home entry.Outpost, first entry.Number) {
	o := &c.outposts[home]
	o.mu.Lock()
	defer o.mu.Unlock()
	o.firstOwn = first
}

// Acknowledged records entries that home accepted in one call, which reported
// reach. Each key must be recorded once, however often it was sent.
func (c *Checker) Acknowledged(home entry.Outpost, reach Reach, receipts ...Receipt) {
	o := &c.outposts[home]
	o.mu.Lock()
	defer o.mu.Unlock()
	var highest entry.Number
	for i := range receipts {
		r := &receipts[i]
		if o.firstOwn == 0 || r.Number < o.firstOwn || r.Number > maxNumber {
			c.Fail(RuleExactlyOnce, "a new request was acknowledged as %s, which can't be new", c.id(home, r.Number))
			continue
		}
		index := bucketOf(r.Number)
		if missing := index + 1 - len(o.tally); missing > 0 {
			o.tally = append(o.tally, make([]bucket, missing)...)
		}
		o.tally[index].add(r.Number, r.fingerprint())
		highest = max(highest, r.Number)
	}
	if o.acceptedBy == nil {
		o.acceptedBy = map[Reach]entry.Number{}
	}
	o.acceptedBy[reach] = max(o.acceptedBy[reach], highest)
}

// held is a receipt that was given to Holds.
type held struct {
	number  entry.Number
	differs func(entry.Entry) string
}

// Holds records a receipt for an entry of a stream that others write to as well. differs says how the entry
// is unlike it, or "". Summary.Receipts counts how many of them a history has reached.
func (c *Checker) Holds(home entry.Outpost, number entry.Number, differs func(entry.Entry) string) {
	o := &c.outposts[home]
	o.mu.Lock()
	defer o.mu.Unlock()
	o.receipts = append(o.receipts, held{number, differs})
}

// Retried compares two answers to one key. The second request began after the
// first was answered.
func (c *Checker) Retried(key string, first, second Answer) {
	if first.Number != second.Number || first.Reason != second.Reason || !second.Replayed {
		c.Fail(RuleRetry, "key %s was %v, and then %v (replayed: %t)", key, first, second, second.Replayed)
	}
}

// Read compares an acknowledged entry with what a later read at its home
// showed. A nil shown means that the read did not find it.
func (c *Checker) Read(home entry.Outpost, r Receipt, shown *Fields) {
	switch id := c.id(home, r.Number); {
	case shown == nil:
		c.Fail(RuleRead, "%s was acknowledged, and a later read at its home did not find it", id)
	case !r.admits(*shown):
		c.Fail(RuleRead, "%s was acknowledged as %s, and later read as %s", id, c.describe(r.Fields), c.describe(*shown))
	}
}

// Floor is the highest final position that an outpost has shown so far. Take
// it before a call, and give it to Reflected afterwards.
func (c *Checker) Floor(at entry.Outpost) entry.Position {
	return entry.Position(c.outposts[at].final.Load())
}

// Reflected records the final position that a call's answer carried.
func (c *Checker) Reflected(at entry.Outpost, floor, final entry.Position) {
	if final < floor {
		c.Fail(RuleGrowth, "%s showed final position %d after it had shown %d", c.network.Name(at), final, floor)
	}
	highest := &c.outposts[at].final
	for old := highest.Load(); uint64(final) > old && !highest.CompareAndSwap(old, uint64(final)); {
		old = highest.Load()
	}
}

// sighting is something that an outpost said about the history up to a position.
type sighting struct {
	position entry.Position
	who      string
	hash     entry.Hash    // if account is none
	account  entry.Account // or else its final balance
	balance  entry.Amount
}

// SawHash records that who, a replica or a saved checkpoint, showed a history hash.
func (c *Checker) SawHash(who string, position entry.Position, hash entry.Hash) {
	c.saw(sighting{position: position, who: who, hash: hash})
}

// SawBalance records that an outpost showed an account's final balance.
func (c *Checker) SawBalance(at entry.Outpost, position entry.Position, account entry.Account, balance entry.Amount) {
	c.saw(sighting{position: position, who: c.network.Name(at), account: account, balance: balance})
}

func (c *Checker) saw(s sighting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sightings = append(c.sightings, s)
}

// sortEvidence puts all that was seen in the order that a replay meets it.
func (c *Checker) sortEvidence() {
	slices.SortFunc(c.sightings, func(a, b sighting) int { return cmp.Compare(a.position, b.position) })
	for i := range c.outposts {
		slices.SortFunc(c.outposts[i].receipts, func(a, b held) int { return cmp.Compare(a.number, b.number) })
	}
}

func (c *Checker) describe(f Fields) string {
	text := fmt.Sprintf("%v of %d from %q to %q with memo %q",
		f.Kind, f.Amount, c.network.FormatAccount(f.From), c.network.FormatAccount(f.To), f.Memo)
	if f.Release != 0 {
		text += fmt.Sprintf(" for release at %d", f.Release)
	}
	return text
}
