package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/base/entry"
)

// History is one outpost's final history, up to a position.
type History struct {
	Outpost entry.Outpost
	Length  entry.Position
	// Open streams the first Length entries in packed form. It may be called
	// again while the first stream is open.
	Open func(ctx context.Context) (io.ReadCloser, error)
	// Part, if set, streams the entries after one position and up to another.
	Part func(ctx context.Context, after, until entry.Position) (io.ReadCloser, error)
}

// Summary is what a history adds up to.
type Summary struct {
	Length   entry.Position
	Hash     entry.Hash
	Payments uint64
	Accounts uint64
	Money    entry.Amount
	Receipts int                             // how many of those given to Holds it reaches
	Counts   [entry.MaxOutposts]entry.Number // of each stream
	Covers   []Cover
	// Settings is zero if the history has changed no name, limit or roster.
	Settings Settings
	// Positions has the banks' figures after ResumedAt. It is nil if the history has no bank.
	Positions Positions
	// ResumedAt is the position from which the replay went on, or 0. Stretches covers the whole history.
	ResumedAt entry.Position
	Stretches []Stretch
	// Progress saves the replay, to be resumed. Both are set only if the history has a Part.
	Progress func() *Progress
	// Err says why the history could not be read. Nothing else is then set.
	Err error
}

// Cover is money that a restore brought in, in place of credits that an account had spent and that were lost.
type Cover struct {
	ID      string       `json:"id"`
	Account string       `json:"account"`
	Amount  entry.Amount `json:"amount_minor,string"`
}

// Histories replays the histories side by side, against the rules and all that
// was seen. An error means that one could not be read, and so was not checked.
func (c *Checker) Histories(ctx context.Context, histories []History) ([]Summary, error) {
	c.sortEvidence()
	summaries := make([]Summary, len(histories))
	var group errgroup.Group
	for i, h := range histories {
		group.Go(func() error {
			r := c.newReplay(h)
			if err := r.run(ctx); err != nil {
				r.summary = Summary{Err: fmt.Errorf("read the history of %s: %w", c.network.Name(h.Outpost), err)}
			}
			summaries[i] = r.summary
			return r.summary.Err
		})
	}
	return summaries, group.Wait()
}

// replay is one pass over one history.
type replay struct {
	roster rosterReplay
	*Checker
	history   History
	reader    *packedReader
	accounts  *accounts
	streams   []streamReplay
	spending  spending
	arrivals  arrivals
	terms     terms
	settings  Settings
	banks     banksReplay
	unreached []sighting
	summary   Summary
	marks     []mark

	lastStamp  entry.Stamp
	lastStream entry.Outpost
}

type streamReplay struct {
	count     entry.Number
	firstOwn  entry.Number
	held      bucket
	unreached []held
	releasing releasing
	days      dayReplay
}

func (c *Checker) newReplay(h History) *replay {
	r := &replay{
		Checker:   c,
		history:   h,
		accounts:  new(accounts),
		streams:   make([]streamReplay, len(c.outposts)),
		spending:  newSpending(c.outposts[h.Outpost].acceptedBy),
		arrivals:  arrivals{unarrived: map[entry.Account]entry.Amount{}},
		terms:     newTerms(),
		settings:  Settings{at: h.Outpost, accounts: map[entry.Account]accountSettings{}},
		roster:    newRosterReplay(c.network),
		unreached: c.sightings,
		lastStamp: math.MinInt64,
	}
	for i := range r.streams {
		r.streams[i].firstOwn, r.streams[i].unreached = c.outposts[i].firstOwn, c.outposts[i].receipts
	}
	for a := range c.watched {
		r.accounts.at(a).watched = a.Home() == h.Outpost
	}
	return r
}

// open makes r.reader, at the start or where earlier progress ends.
func (r *replay) open(ctx context.Context) (source io.ReadCloser, err error) {
	if h := r.history; r.resumed == nil || h.Part == nil || h.Length < r.resumed.Position {
		source, err = h.Open(ctx)
		r.reader = newPackedReader(source)
		return source, err
	}
	if err := r.resume(ctx); err != nil {
		return nil, err
	}
	source, err = r.history.Part(ctx, r.resumed.Position, r.history.Length)
	r.reader = newPackedReader(source).from(&r.marks[len(r.marks)-1])
	return source, err
}

func (r *replay) run(ctx context.Context) error {
	source, err := r.open(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	defer r.spending.close()
	var e record
	for nextMark := r.reader.position; ; {
		if r.reader.position == nextMark {
			if r.mark(); r.history.Part != nil {
				nextMark += r.stretch() - nextMark%r.stretch()
			}
		}
		for len(r.unreached) > 0 && r.unreached[0].position <= r.reader.position {
			r.compareSighting(&r.unreached[0])
			r.unreached = r.unreached[1:]
		}
		if r.reader.position%warmAhead == 0 {
			r.reader.warm(r.accounts)
		}
		if err := r.reader.next(&e); err != nil {
			if err := r.finish(err); err != nil {
				return err
			}
			if r.mark(); r.history.Part != nil {
				r.summary.Stretches, r.summary.Progress = r.stretches(), r.progress
			}
			return r.checkRefunds(ctx)
		}
		if int(e.stream) >= len(r.streams) || !e.kind.Valid() || e.garbled || e.amount < 0 || e.from.None() && e.kind != entry.Cover && e.amount > entry.MaxAmount {
			r.fail(RuleFormat, "a %s comes from %s", r.describe(e.fields()), r.network.Name(e.stream))
			continue
		}
		r.checkOrder(&e)
		r.checkBatch(&e)
		r.followRoster(&e)
		r.matchAnswers(&e)
		if err := r.apply(ctx, &e); err != nil {
			return err
		}
	}
}

func (r *replay) fail(rule Rule, format string, args ...any) {
	r.Fail(rule, "history of %s, position %d: %s", r.network.Name(r.history.Outpost), r.reader.position, fmt.Sprintf(format, args...))
}

// id names the entry that was read last.
func (r *replay) id(e *record) string { return r.Checker.id(e.stream, r.streams[e.stream].count) }

func (r *replay) checkOrder(e *record) {
	r.streams[e.stream].count++
	if e.stamp < r.lastStamp || e.stamp == r.lastStamp && e.stream <= r.lastStream {
		r.fail(RuleOrder, "%s has stamp %d, after stamp %d from %s", r.id(e), e.stamp, r.lastStamp, r.network.Name(r.lastStream))
	}
	r.lastStamp, r.lastStream = e.stamp, e.stream
}

// checkBatch finds an atomic batch that a restore has cut in two.
func (r *replay) checkBatch(e *record) {
	if n := r.streams[e.stream].count; e.extras.More() && r.Closings.Incarnation(e.stream, n) != r.Closings.Incarnation(e.stream, n+1) {
		r.fail(RuleAtomic, "%s was kept by a restore, and the rest of its atomic batch was not", r.id(e))
	}
}

func (r *replay) matchAnswers(e *record) {
	s := &r.streams[e.stream]
	if s.firstOwn != 0 && s.count >= s.firstOwn {
		if !e.kind.OfOutpost() && !r.unasked(e) { // no answer names its entry
			s.held.add(s.count, e.fingerprint())
		}
		if s.count%bucketSize == 0 {
			r.closeBucket(e.stream, bucketOf(s.count))
		}
	}
	if len(s.unreached) > 0 {
		s.unreached = r.compareReceipts(s.unreached, e, s.count)
	}
}

// compareReceipts takes those from the start of a list that are for a stream's entry n.
func (r *replay) compareReceipts(receipts []held, e *record, n entry.Number) []held {
	for ; len(receipts) > 0 && receipts[0].number == n; receipts = receipts[1:] {
		if how := receipts[0].differs(e.entry()); how != "" {
			r.fail(RuleExactlyOnce, "%s is unlike its receipt: %s", r.Checker.id(e.stream, n), how)
		}
		r.summary.Receipts++
	}
	return receipts
}

// admits reports whether got agrees with those of f's fields that are known.
func (f Fields) admits(got Fields) bool {
	return f.Kind == got.Kind && (f.From.None() || f.From == got.From) && (f.To.None() || f.To == got.To) &&
		(f.Amount == 0 || f.Amount == got.Amount) && (f.Memo == "" || f.Memo == got.Memo) && (f.Release == 0 || f.Release == got.Release) &&
		(f.Held == 0 || f.Held == got.Held)
}

func (r *replay) closeBucket(stream entry.Outpost, index int) {
	var acknowledged bucket
	if tally := r.outposts[stream].tally; index < len(tally) {
		acknowledged = tally[index]
	}
	s := &r.streams[stream]
	if s.held != acknowledged {
		r.fail(RuleExactlyOnce, "%s", r.explain(stream, index, s.held, acknowledged))
	}
	s.held = bucket{}
}

func (r *replay) compareSighting(s *sighting) {
	if s.account.None() {
		if hash := r.reader.hash(); hash != s.hash {
			r.fail(RulePrefix, "the hash is %v, but %s showed %v", hash, s.who, s.hash)
		}
	} else if balance := r.accounts.at(s.account).balance; balance != s.balance {
		r.fail(RuleConservation, "%s has %d, but %s showed %d", r.network.FormatAccount(s.account), balance, s.who, s.balance)
	}
}

// finish makes the checks that need the whole history, if end says that it was read.
func (r *replay) finish(end error) error {
	if !errors.Is(end, io.EOF) && !errors.Is(end, errCutShort) {
		return end
	}
	r.summary.Length, r.summary.Hash = r.reader.position, r.reader.hash()
	if errors.Is(end, errCutShort) || r.summary.Length != r.history.Length {
		r.fail(RuleFormat, "the export should end cleanly at position %d", r.history.Length)
	}
	if floor := r.Floor(r.history.Outpost); r.summary.Length < floor {
		r.fail(RuleGrowth, "the history ends, but its outpost had shown final position %d", floor)
	}
	r.settings.Roster = Roster{r.roster.joined &^ entry.FirstOutposts(r.network.Founders()), r.roster.leaving, r.roster.left}
	r.settings.closed = map[entry.Account]bool{}
	for id := range r.settings.accounts {
		if !r.closedInto(id).None() {
			r.settings.closed[id] = true
		}
	}
	if len(r.settings.Accounts()) > 0 || r.settings.Roster != (Roster{}) {
		r.summary.Settings = r.settings
	}
	r.summary.Positions = r.positions()
	r.compareAhead()
	if total := r.accounts.total(); total != r.summary.Money {
		r.fail(RuleConservation, "balances sum to %d, but %d came in and stayed", total, r.summary.Money)
	}
	for i := range r.streams {
		r.summary.Counts[i] = r.streams[i].count
		unfinished := bucketOf(r.streams[i].count + 1)
		for index := unfinished; index == unfinished || index < len(r.outposts[i].tally); index++ {
			r.closeBucket(entry.Outpost(i), index)
		}
	}
	return nil
}
