package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

// step is the background work of the last Step command. Both halves are pure
// functions of the state at that command, and neither touches what readers see.
type step struct {
	intake  loop.Future[intake]
	final   loop.Future[finality]
	running atomic.Int32
	// guarding says that the step left guards to build.
	guarding bool
}

// intake is the result of taking in what the links brought.
type intake struct {
	streamstore.OfferResult
	// flows sums the entries that were seen. openings are those of other outposts that are now held.
	flows     []history.Flow
	seen      int
	openings  []*entry.Entry
	marks     []marks
	conflicts []conflict
	err       error
}

// conflict is a piece or a watermark that can't belong to a stream, by the entry of that number.
type conflict struct {
	stream entry.Outpost
	number entry.Number
	why    string
	// againstHeld means that the fault may lie with the entries that are held.
	againstHeld bool
}

type finality struct {
	history.Step
	// reached is a stamp up to which all is final.
	reached entry.Stamp
	err     error
}

// Ready reports whether a Step could be applied without waiting.
func (l *Ledger) Ready() bool {
	s := l.step.Load()
	return s == nil || s.running.Load() == 0
}

// Behind reports whether the last step, which must be Ready, left work undone
// or has a result that is worth installing soon.
func (l *Ledger) Behind() (undone, result bool) {
	s := l.step.Load()
	if s == nil || s.running.Load() != 0 {
		return false, false
	}
	in, final := s.intake(), s.final()
	return in.More || final.More || s.guarding, len(in.Seen)+len(in.Held)+len(final.Flows) > 0
}

func (l *Ledger) applyStep(index uint64, next *Step, size int) (err error) {
	if err := l.install(); err != nil {
		return err
	}
	l.mu.Lock()
	if err = l.clearStreams(); err == nil {
		l.forkIfSuspected()
		l.tick(next)
		err = l.buildGuards()
	}
	l.mu.Unlock()
	if err != nil {
		return err
	}
	l.work += size / bytesPerWork
	l.foldTranscript()
	l.snapshotIfDue(index, next)
	l.begin(index, next)
	return nil
}

// tick advances the outpost's own watermark to just below its clock.
func (l *Ledger) tick(next *Step) {
	s := &l.state
	if next.FileLead != s.FileLead {
		s.Lead, s.FileLead = next.FileLead, next.FileLead
	}
	if len(next.LinkCursor) > 0 {
		s.LinkCursor = slices.Clone(next.LinkCursor)
	}
	if l.recovering() {
		return
	}
	s.Watermark = s.nextStamp() - 1
	s.keepPlans(l.view.Count(l.home))
}

// begin publishes the state at a step, and starts that step's work.
func (l *Ledger) begin(index uint64, next *Step) {
	summary := l.publish(index)
	l.screen(next)
	l.store.SetReadable(l.state.Format.readable())
	s := &step{guarding: l.guardsDue()}
	s.running.Store(2)
	done := func() {
		if s.running.Add(-1) == 0 {
			l.config.OnReady()
		}
	}
	known, tip := l.state.Marks, l.tip
	s.intake = loop.Start(l.config.Loops.Ingest, func() intake { return l.takeIn(next, known) }, done)
	s.final = loop.Start(l.config.Loops.Final, func() (f finality) {
		if summary.Fork != "" || summary.Answer.Frozen() {
			return finality{Step: history.Step{Tip: tip}}
		}
		f.Step, f.err = l.finalizer.Advance(summary.View, summary.Frontier, next.Limit+next.Limit/2)
		if f.reached = summary.Frontier; f.More || f.Fault != "" {
			f.reached = f.Tip.Stamp - 1
		}
		return f
	}, done)
	l.step.Store(s)
}

// install waits for the last step's work and gives it effect.
func (l *Ledger) install() error {
	s := l.step.Load()
	if s == nil {
		return nil
	}
	in, final := s.intake(), s.final()
	if in.err != nil {
		return in.err
	}
	if final.err != nil {
		return final.err
	}
	if err := l.takeEffect(&in, &final); err != nil || !l.state.Closing.Recovering {
		return err
	}
	return l.checkArrivals(in.conflicts)
}

// endStep is install for a command that begins no step of its own. No background work runs after it.
func (l *Ledger) endStep() error {
	if err := l.install(); err != nil {
		return err
	}
	l.step.Store(nil)
	return nil
}

func (l *Ledger) takeEffect(in *intake, final *finality) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accounts.pendAll(in.flows)
	l.work += in.seen
	for _, e := range in.openings {
		l.accounts.open(e)
	}
	for _, run := range in.Held {
		l.state.setUnchecked(run.Stream, 0) // a piece that extends a backup's chain bears it out
		if run.Stream == l.home {           // it has come back after a restore
			l.state.cameBack(run.First, len(run.Entries))
			for i := range run.Entries {
				l.book(&run.Entries[i])
			}
		}
	}
	l.view, l.state.Marks = l.store.View(), in.marks
	l.noteUnreadable(in.Unreadable)
	l.settle(final.Step)
	if final.reached >= l.state.Shown {
		l.state.Shown = 0
	}
	// Format 1 named only the last, and its replicas must agree with this one.
	for _, c := range slices.Backward(in.conflicts) {
		if l.state.unchecked(c.stream) == 0 {
			l.state.blame(c)
		}
		if l.state.Format >= Format2 { // the wrong piece may be a parked one, which would stop the stream for good
			if err := l.store.DiscardParked(c.stream, l.accounts.unpend); err != nil {
				return err
			}
			l.view = l.store.View()
		}
	}
	return nil
}

// screen removes from a step what this outpost must not take in.
func (l *Ledger) screen(next *Step) {
	if next.Lineage != l.state.Lineage.ID() { // a closing has been committed since the leader gathered it
		next.Pieces, next.Watermarks = nil, nil
	}
	next.Pieces = slices.DeleteFunc(next.Pieces, func(p block.Piece) bool {
		return int(p.Stream) >= l.outposts || p.Stream == l.home && !l.recovering()
	})
	if l.state.Format == Format1 {
		l.state.screenSealed(next)
	}
}

func (l *Ledger) settle(final history.Step) {
	l.accounts.settle(final.Flows)
	l.work += int(final.Tip.Position - l.tip.Position)
	l.tip = final.Tip
	if final.Fault != "" {
		l.state.fork(final.Fault)
		l.startFinalizer() // the last one has run past the fault, and a restore may lift the fork
	}
}

func (l *Ledger) startFinalizer() {
	l.finalizer = history.NewFinalizer(l.archive, l.tip, l.accounts.finalBalances, l.config.Runtime.Parallel)
}

// takeIn stores the pieces, and works out which watermarks have become usable.
func (l *Ledger) takeIn(next *Step, known []marks) (in intake) {
	if in.OfferResult, in.err = l.store.Offer(next.Pieces, next.Limit); in.err != nil {
		return in
	}
	for _, run := range in.Seen {
		l.arrivals.Add(run.Entries)
		in.seen += len(run.Entries)
	}
	in.flows = l.arrivals.Take()
	report := func(s entry.Outpost, n entry.Number, againstHeld bool, format string, args ...any) {
		in.conflicts = append(in.conflicts, conflict{s, n, l.config.Names[s] + fmt.Sprintf(format, args...), againstHeld})
	}
	for _, f := range in.Forks {
		report(f.Stream, f.Number, f.AgainstHeld, "'s stream forks at entry %d: %s", f.Number, f.Why)
	}
	in.marks = slices.Clone(known)
	for _, run := range in.Held {
		for i := range run.Entries {
			if e := &run.Entries[i]; e.Kind == entry.Open && run.Stream != l.home {
				in.openings = append(in.openings, e)
			}
		}
		if run.Entries[0].Stamp <= known[run.Stream].Usable {
			report(run.Stream, run.First, true, " stamped entry %d below a watermark that it had advertised", run.First)
			if m := &in.marks[run.Stream]; l.Format() >= Format2 {
				m.Broken = cmp.Or(m.Broken, entry.Watermark{Count: run.First - 1, Time: m.Usable})
			}
		}
	}
	for _, m := range next.Watermarks {
		in.marks[m.Stream] = in.marks[m.Stream].with(m.Watermark)
	}
	view := l.store.View()
	for s := range entry.Outpost(l.outposts) {
		if s == l.home {
			in.marks[s] = marks{}
			continue
		}
		var broken bool
		if in.marks[s], broken, in.err = in.marks[s].use(view, s); in.err != nil {
			return in
		}
		if broken {
			report(s, in.marks[s].Waiting[0].Count+1, true, " advertised a watermark that its own entries contradict")
		}
	}
	return in
}
