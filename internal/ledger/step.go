package ledger

import (
	"cmp"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/advising"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/block"
)

// worthInstallingBeside is the number of moves from which another thread installs them, while the next step is merged.
const worthInstallingBeside = 1 << 14

// step is the background work of the last Step command. Both halves are pure
// functions of the state at that command, and neither touches what readers see.
type step struct {
	ingest  loop.Future[arrival]
	final   loop.Future[finality]
	running atomic.Int32
	// guarding says that the step left guards to build.
	guarding bool
}

// arrival is the result of taking in what the links brought.
type arrival struct {
	intake.Result
	prepared money.Prepared
	// cleared is the work on credit on arrival, which shares the job.
	cleared arriving.Summed
	added   advising.Added
	parcels detailing.Arrived
	// verdict is on the advices that the step before has passed.
	verdict money.Verdict
}

// finality is the result of merging and hashing up to the frontier.
type finality struct {
	history.Step
	prepared money.Prepared
	// reached is a stamp up to which all is final.
	reached entry.Stamp
	// summed is the work on advices, which shares the job.
	summed advising.Summed
	// dated is the work on dated payments, which follows the merge.
	dated *dating.Filed
	err   error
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
	in, final := s.ingest(), s.final()
	return in.More || in.cleared.More || final.More || final.summed.More || s.guarding || l.moreDue.Load(), len(in.Seen)+len(in.Held)+final.Moves.Len() > 0 || in.cleared.Credits() || in.added.News() || in.verdict.News() || in.parcels.News()
}

func (l *Ledger) applyStep(index uint64, next *Step, size int) (err error) {
	l.countGap(size)
	if err := l.install(); err != nil {
		return err
	}
	next.Confirmed = entry.Fit(next.Confirmed, l.Outposts)
	l.mu.Lock()
	catchingUp := l.recovery.CatchingUp()
	if err = l.restorer.ClearStreams(); err == nil {
		l.recovery.ForkIfSuspected()
		l.tick(next)
		l.clearer.EndSumming()
		err = l.restorer.EndTail(l.batches.AuthorizeAgain)
	}
	if err == nil && catchingUp && !l.recovery.CatchingUp() {
		err = l.clearer.WithdrawEarly()
	}
	if err == nil {
		err = l.keys.BuildGuards()
	}
	if err == nil {
		err = l.releaseDue()
	}
	if err == nil {
		l.followReports(next)
		err = l.attend()
	}
	if err == nil {
		l.clearer.Follow()
		last := l.order.Reading
		err = l.adviser.Follow(next)
		l.recordRise(last)
		l.recordSpendable()
	}
	l.mu.Unlock()
	if err != nil {
		return err
	}
	l.work += size / bytesPerWork
	l.delivered.HandTo(next)
	l.countStep(next)
	l.debts.ForgetPaid(l.order.Reading)
	l.foldTranscript()
	l.snapshotIfDue(index, next)
	l.begin(index, next)
	return nil
}

// tick advances the outpost's own watermark to just below its clock.
func (l *Ledger) tick(next *Step) {
	l.order.FollowFile(next.FileLead)
	if len(next.LinkCursor) > 0 {
		l.streams.LinkCursor = slices.Clone(next.LinkCursor)
	}
	l.streams.CommonFormat = max(l.streams.CommonFormat, min(next.CommonFormat, l.format.Get()))
	// Replicas differ in their empty rows, so Len only spares a small network the count.
	if l.format.Get() >= Format6 && order.RoomFor(l.Outposts, l.accounts.Len()) > l.order.Room {
		l.order.WidenRoom(order.RoomFor(l.Outposts, l.accounts.CountOpen()))
	}
	if !l.recovery.Recovering() {
		l.restorer.ForgetOverduePlans()
		l.followFavor(next)
		l.order.Advance(l.streams.OwnCount())
	}
}

// KeySeed gives the seed of the keys' filters. Until the replicas share one, it is this replica's own, for a leader to put in its steps.
func (l *Ledger) KeySeed() (seed uint64, shared bool) { return l.keys.Seed() }

// begin publishes the state at a step, and starts that step's work.
func (l *Ledger) begin(index uint64, next *Step) {
	summary := l.publish(index)
	if l.streams.Backlog.Due(summary.Backlog()) {
		l.upkeep.backlog.wake()
	}
	l.screen(next)
	l.followFormat()
	if l.format.Get() >= Format7 {
		l.keys.Align(l.digest ^ next.KeySeed) // the digest alone is the same at every new outpost
	}
	s := &step{guarding: l.keys.GuardsDue()}
	s.running.Store(2)
	began := l.clock.now()
	done := func() {
		if s.running.Add(-1) == 0 {
			l.clock.endWork(began)
			l.config.OnReady()
		}
	}
	known, tip, sum := l.order.Heard, l.streams.Tip, l.adviser.Begin(next.Limit)
	clearArrived := l.clearer.Begin(next.FinalLimits(summary.Format))
	hear, judge := l.adviser.Adder.Begin(summary.Format, next.Advices, l.recovery.Closings.ID()), l.accounts.Judge()
	unpack := l.beginParcels(next)
	s.ingest = loop.Start(l.config.Loops.Ingest, func() (a arrival) {
		defer l.clock.since(began, stageTakingIn)
		if a.Result = l.ingester.Ingest(next, known); a.Err == nil {
			a.prepared = l.accounts.PreparePending(a.Moves)
			a.cleared, a.Err = clearArrived(l.streams.Store.View(), &a.Result)
		}
		if a.Err == nil {
			a.added, a.Err = hear(l.streams.Store.View(), a.cleared.Counts())
		}
		a.parcels = unpack()
		a.verdict = judge()
		return a
	}, done)
	file := l.releaser.Begin()
	s.final = loop.Start(l.config.Loops.Final, func() (f finality) {
		defer l.clock.since(began, stageMakingFinal)
		if l.accounts.Installing() < worthInstallingBeside || !l.spare(l.accounts.FinishGently) {
			l.accounts.Finish()
		}
		defer l.accounts.Finish()
		defer func() {
			if f.err == nil {
				f.dated, f.err = file(f.Dated)
			}
		}()
		var sumErr error
		jobs := []func(){
			func() {
				f.Step, f.reached, f.err = l.finalize(summary, next, tip)
				f.prepared = l.accounts.PrepareFinal(f.Moves)
			},
			func() { f.summed, sumErr = sum() },
		}
		if summary.Behind == 0 { // no advice is being written, so another thread would only cost time
			jobs[0]()
			jobs[1]()
		} else {
			l.config.Runtime.Parallel(len(jobs), func(i int) { jobs[i]() })
		}
		if f.err = cmp.Or(f.err, sumErr); f.err == nil {
			l.adviser.Author.Preserve(f.Moves)
		}
		return f
	}, done)
	l.step.Store(s)
}

// finalize extends the final history from tip. It also gives a stamp up to which all is then final.
func (l *Ledger) finalize(s *Summary, next *Step, tip history.Tip) (history.Step, entry.Stamp, error) {
	if s.Fork != "" || s.Answer.Frozen() {
		return history.Step{Tip: tip}, 0, nil
	}
	reached, err := l.finalUpTo(s)
	if err != nil {
		return history.Step{}, 0, err
	}
	limit, further := next.FinalLimits(s.Format)
	step, err := l.streams.Finalizer.Advance(s.View, reached, limit, further)
	if err == nil && s.Format >= Format7 { // older logs must replay to the answers that they gave
		order.MustExtend(tip.Stamp, step.Tip.Stamp, s.Frontier)
	}
	if step.More || step.Fault != "" {
		reached = step.Tip.Stamp - 1
	}
	return step, reached, err
}

// finalUpTo is the frontier, unless that would make a credit spendable with no room for a cover between it and the next own entry.
func (l *Ledger) finalUpTo(s *Summary) (entry.Stamp, error) {
	frontier, spendable := s.Frontier, s.Room.SpendableUpTo(s.Watermark.Time)
	for stream := range entry.Outpost(l.Outposts) {
		if s.Format < Format5 || frontier <= spendable || stream == l.Home {
			continue
		}
		count, err := s.View.CountAt(stream, spendable)
		if count = max(count, s.Final.Counts[stream]); err == nil && count < s.View.Count(stream) {
			var next entry.Entry
			next, _, err = s.View.Get(stream, count+1)
			frontier = min(frontier, next.Stamp-1)
		}
		if err != nil {
			return 0, err
		}
	}
	return frontier, nil
}

// install waits for the last step's work and gives it effect.
func (l *Ledger) install() error {
	s := l.step.Load()
	if s == nil {
		return nil
	}
	in, final := s.ingest(), s.final()
	if in.Err != nil {
		return in.Err
	}
	if final.err != nil {
		return final.err
	}
	if err := l.takeEffect(&in, &final); err != nil || !l.recovery.Closing.Recovering {
		return err
	}
	return l.restorer.CheckArrivals(in.Conflicts)
}

// endStep is install for a command that begins no step of its own. No background work runs after it.
func (l *Ledger) endStep() error {
	if err := l.install(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accounts.Complete()
	l.adviser.Confirm()
	l.step.Store(nil)
	l.reached = 0 // the command may move the history back
	return nil
}

func (l *Ledger) takeEffect(in *arrival, final *finality) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.adviser.End(&in.verdict)
	l.work += in.SeenEntries
	for i := range in.Openings {
		l.accounts.Open(&in.Openings[i])
	}
	l.followTerms(&in.Result)
	l.installDetails(in)
	for _, run := range in.Held {
		// A piece that extends a backup's chain confirms it, unless it may come from that backup.
		if !run.Parked || l.format.Get() < Format4 {
			l.recovery.SetUnchecked(run.Stream, 0)
		}
		if run.Stream == l.Home { // it has come back after a restore
			l.keys.CameBack(run.First, run.Count)
			for i, e := range run.Entries.Unpack(nil) {
				l.own.Book(run.First+entry.Number(i), &e)
			}
		}
	}
	l.streams.View, l.order.Heard = l.streams.Store.View(), in.Heard
	if l.format.Get() >= Format5 {
		l.observe(in.Newest) // no debit may be dated before a credit that it spends
		l.followHeardDoubts(&in.Result)
	}
	l.streams.NoteUnreadable(in.Unreadable)
	l.streams.NoteRefuted(&in.OfferResult)
	credits := []money.Prepared{l.clearer.Install(&in.cleared, final.Tip.Counts)}
	l.work += in.cleared.Reread / summedPerWork
	if l.format.Get() < Format7 {
		if l.accounts.Install(in.prepared, final.prepared); l.format.Get() < Format5 { // its digests have the moves' effect at once
			l.accounts.Complete()
		}
	}
	l.moveTip(final.Step)
	l.reached = final.reached
	if err := l.releaser.Install(final.dated, final.reached); err != nil {
		return err
	}
	l.adviser.Install(&final.summed, final.reached)
	if last := l.order.Reading; in.added.News() {
		credits = append(credits, l.adviser.InstallAdded(&in.added)...)
		l.recordRise(last)
	}
	if l.format.Get() >= Format7 { // last, since an account that is used after it has to be brought up to date
		l.accounts.Install(append(credits, in.prepared, final.prepared)...)
	}
	l.work += (final.summed.Entries + final.summed.Listed) / summedPerWork
	if final.reached >= l.recovery.Shown || l.Roster.First(entry.Last, l.Home).Within(final.Tip.Counts) {
		l.recovery.Shown = 0
	}
	// Format 1 reported only the last conflict, so we take that one first in order to agree with its replicas.
	for _, c := range slices.Backward(in.Conflicts) {
		if l.recovery.UncheckedOf(c.Stream) == 0 {
			l.recovery.Blame(c)
		}
		if l.format.Get() >= Format2 { // the wrong piece may be a parked one, which would stop the stream for good
			if err := l.streams.Store.DiscardParked(c.Stream, 0, l.accounts.Unpend); err != nil {
				return err
			}
			l.streams.View = l.streams.Store.View()
		}
	}
	return l.followOverlooked()
}

// screen removes from a step what this outpost must not take in.
func (l *Ledger) screen(next *Step) {
	if next.LastClosing != l.recovery.Closings.ID() { // a closing has been committed since the leader gathered it
		next.Pieces, next.Watermarks, next.Parcels = nil, nil, nil
	}
	next.Watermarks = slices.DeleteFunc(next.Watermarks, func(m StreamWatermark) bool { return int(m.Stream) >= l.Outposts })
	next.Pieces = slices.DeleteFunc(next.Pieces, func(p block.Piece) bool {
		// Nobody waits for a stream before its join, so its entries could sort among those that are final. Sound ones are sent again.
		return int(p.Stream) >= l.Outposts || l.Roster.Vacant.Has(p.Stream) || p.Stream == l.Home && !l.recovery.Recovering()
	})
	if l.format.Get() == Format1 {
		l.recovery.ScreenSealed(next)
	}
}

// settle gives effect to entries that no Step has made final.
func (l *Ledger) settle(final history.Step) {
	l.accounts.Settle(final.Moves)
	l.moveTip(final)
}

func (l *Ledger) moveTip(final history.Step) {
	l.work += l.finalWork(int(final.Tip.Position - l.streams.Tip.Position))
	l.streams.Tip = final.Tip
	if final.Fault != "" {
		l.recovery.RaiseFork(final.Fault)
		l.streams.StartFinalizer(l.accounts) // the last one has run past the fault, and a restore may lift the fork
	}
}
