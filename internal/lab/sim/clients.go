package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica"
)

// clients is the world's users. All that they send and get back goes to the checker.
type clients struct {
	Checker  *check.Checker
	attempts *check.Attempts
	// clock orders calls and answers, even those at the same simulated instant.
	clock int64
	keys  int
	// unsettled counts the calls that have no answer yet, and waiting does so by outpost.
	unsettled int
	waiting   [entry.MaxOutposts]int
	// accepted holds each outpost's latest receipt, and count its highest number.
	accepted []check.Receipt
	count    []entry.Number
	opened   []entry.Account
	reads    int
	// These count the answers that came after spending on an advice, and the reads that showed one.
	spentAhead, readAhead int
	banks                 []*bankClient
	staff                 []*staff
	// booksClosed says that the banks close no more days, and keep their names.
	booksClosed bool
	longTexts   bool
	// masked has the row that a holder has paid under a key, which a later request with other fields may replay.
	masked  map[string]check.Fields
	details *detailsLoad
	datedLoad
	shopLoad
	schemeLoad
}

const (
	retryAfter  = 30 * ms
	giveUpAfter = 700 * ms
)

func (w *World) startClients() {
	var err error
	w.Checker.AnswersTellArrivals, w.masked = true, map[string]check.Fields{}
	w.attempts, err = w.Checker.NewAttempts(w.t.TempDir(), 0)
	w.Must(err)
	// A finished test keeps its cleanups, so this one lets go of the world, or a long run would fill memory.
	held := w
	w.t.Cleanup(func() {
		held.Must(held.attempts.Close())
		held = nil
	})
	w.accepted, w.count = make([]check.Receipt, len(w.Outposts)), make([]entry.Number, len(w.Outposts))
	for home := range w.count {
		w.count[home] = w.openingsAt(entry.Outpost(home))
	}
}

func (w *World) tick() int64 {
	w.clock++
	return w.clock
}

func (w *World) newKey() string {
	w.keys++
	if w.keys%3 == 0 {
		return fmt.Sprintf("key %x", w.rand.Uint64())
	}
	return fmt.Sprintf("0190%04x-%04x-7000-8000-%012x", w.keys>>16, w.keys&0xffff, w.rand.Uint64()>>16)
}

// anyReplica favours replicas that believe they are the leader, even if they have been deposed.
func (w *World) anyReplica(home entry.Outpost) *Machine {
	machines := w.Outposts[home]
	for range 4 {
		if m := machines[w.rand.IntN(len(machines))]; m.process != nil && m.Replica.Leader() == m.Slot {
			return m
		}
	}
	return machines[w.rand.IntN(len(machines))]
}

// Call is one batch, from its first sending to its first answer.
type Call struct {
	batch   *ledger.Batch
	called  int64
	floor   entry.Position
	Answers []ledger.Answer
	lastErr error
}

func (w *World) newCall(b *ledger.Batch) *Call {
	return &Call{batch: b, called: w.tick(), floor: w.Checker.Floor(homeOf(b))}
}

func homeOf(b *ledger.Batch) entry.Outpost {
	if r := b.Requests[0]; r.Kind == entry.Open {
		return r.To.Home()
	}
	return b.Requests[0].From.Home()
}

// send makes one attempt at a call, and records any answer.
func (w *World) send(m *Machine, c *Call, done func()) {
	floor := w.Checker.Floor(m.Home)
	m.Receive(w.upTo(ms), func(r *replica.Replica) {
		process := m.process
		r.SubmitAsync(c.batch, func(receipt ledger.Receipt, err error) {
			if m.process != process {
				return
			}
			if c.lastErr = err; err == nil {
				w.Checker.Reflected(m.Home, floor, receipt.FinalPosition)
				w.noteCleared(m.Home, receipt.Cleared, &w.spentAhead)
				w.record(m.Home, c, receipt)
			}
			w.Require(!errors.Is(err, replica.ErrHalted) && !errors.Is(err, ledger.ErrBadBatch), "%v answered: %v", m, err)
			done()
		})
	})
}

func (w *World) record(home entry.Outpost, c *Call, receipt ledger.Receipt) {
	returned, first, arrived := w.tick(), c.Answers == nil, check.ArrivedOf(receipt.Arrived)
	c.Answers = receipt.Answers
	for i, a := range receipt.Answers {
		r := &c.batch.Requests[i]
		fields, freezes := fieldsOf(r), r.Kind == entry.Freeze || r.Kind == entry.Unfreeze
		answer := check.Answer{Reason: a.Reason.String(), Replayed: a.Replayed, Final: receipt.FinalPosition, Cleared: receipt.Cleared, Arrived: arrived}
		if r.Kind == entry.Open {
			fields.To = a.Account
		}
		if w.notePaid(home, r, a); a.Outcome == ledger.Accepted {
			answer.Number = a.Number
		}
		if a.Outcome == ledger.Accepted && r.Kind != request.Cancel {
			if w.noteSale(r, a.ID(home)); w.banks != nil {
				w.banks[home].Accepted(r.Scope(), a.Number)
			}
			if c.batch.Masks != nil {
				w.masked[r.Key] = fields
			}
			w.accepted[home], w.count[home] = check.Receipt{Number: a.Number, Fields: cmp.Or(w.masked[r.Key], fields)}, max(w.count[home], a.Number)
		}
		if r.Kind == entry.Payment || !r.Plain() {
			attempt := check.Attempt{Key: r.Key, Cancels: r.Kind == request.Cancel, Masked: c.batch.Masks != nil, Fields: fields, Answer: answer, Called: c.called, Returned: returned, Floor: c.floor}
			if c.batch.RunKeys {
				attempt.Reference = r.Key[:len(r.Key)-8] // the rest counts the row's attempts
			}
			w.Must(w.attempts.Add(&attempt))
		} else if first && a.Reason != ledger.DepositLimit && (!freezes || a.Reason != request.FrozenByOperator && (a.Reason != request.AccountClosed || !w.closing[r.From] && !w.retiring.Has(home))) && a.Reason != request.OutpostLeaving {
			w.Checker.Acknowledged(home, check.Reach{Final: receipt.FinalPosition, Cleared: receipt.Cleared, Arrived: arrived}, w.accepted[home])
			if !freezes {
				w.noteOpened(a.Account)
			}
		}
		if freezes && a.Reason == request.AccountClosed {
			w.saidClosed = append(w.saidClosed, r.From)
		}
		if first && freezes && w.banks != nil {
			w.banks[home].Managed(r.From, r.Kind, c.batch.Bank.ID != 0, answer)
		}
	}
}

// Submit sends a batch until it is settled.
func (w *World) Submit(b *ledger.Batch) *Call {
	c := w.newCall(b)
	w.persist(homeOf(b), func() bool { return c.Answers != nil }, func(m *Machine, done func()) { w.send(m, c, done) })
	return c
}

// persist makes attempts at an outpost until one is answered. An attempt that it gives up on may still race the next.
func (w *World) persist(home entry.Outpost, answered func() bool, attempt func(m *Machine, done func())) {
	w.unsettled++
	w.waiting[home]++
	var try func()
	try = func() {
		if answered() || (w.left & w.recovering).Has(home) { // an outpost that is lost after its last entry serves no more
			w.unsettled--
			w.waiting[home]--
			return
		}
		moved := false
		next := func(after time.Duration) {
			w.Sim.After(after, func() {
				if !moved {
					moved = true
					try()
				}
			})
		}
		m := w.anyReplica(home)
		attempt(m, func() { next(w.upTo(2 * retryAfter)) })
		if m.process == nil {
			next(retryAfter)
		}
		next(giveUpAfter)
	}
	try()
}

// Payment makes a request with a new key, and now and then a memo.
func (w *World) Payment(from, to entry.Account, amount entry.Amount) ledger.Request {
	r := ledger.Request{From: from, To: to, Amount: amount, Key: w.newKey(), Release: w.someRelease()}
	if w.rand.IntN(8) == 0 {
		r.Memo = fmt.Sprint("Rechnung № ", w.rand.IntN(1000))
	}
	r.Memo, r.Details = w.text(r.Memo), w.someDetails(&r)
	w.tellBanks(&r)
	return r
}

// Pay starts one payment.
func (w *World) Pay(from, to entry.Account, amount entry.Amount) *Call {
	return w.Submit(&ledger.Batch{Requests: []ledger.Request{w.Payment(from, to, amount)}})
}

// anyOutpost draws one that has, or had, accounts.
func (w *World) anyOutpost() entry.Outpost {
	for {
		if o := entry.Outpost(w.rand.IntN(len(w.Outposts))); int(o) < w.Net.Founders() || w.furnished.Has(o) {
			return o
		}
	}
}

// PoorAccount draws one of the accounts whose payments race for their money.
func (w *World) PoorAccount(home entry.Outpost) entry.Account {
	return entry.NewAccount(home, 1+w.rand.Uint32N(watchedAccounts))
}

// RichAccount draws one of the accounts that can afford bulk traffic.
func (w *World) RichAccount(home entry.Outpost) entry.Account {
	return entry.NewAccount(home, 1+watchedAccounts+w.rand.Uint32N(accountsEach-watchedAccounts))
}

// Bulk is a batch between rich accounts, and to those that were opened on the way.
func (w *World) Bulk(home entry.Outpost, rows int) *ledger.Batch {
	b := &ledger.Batch{}
	for range rows {
		to := w.RichAccount(w.anyOutpost())
		if len(w.opened) > 0 && w.rand.IntN(8) == 0 {
			to = w.opened[w.rand.IntN(len(w.opened))]
		}
		b.Requests = append(b.Requests, w.Payment(w.RichAccount(home), to, 1+entry.Amount(w.rand.IntN(50))))
	}
	return b
}

// read asks one replica once, and checks what it shows. done gets its error.
func (w *World) read(m *Machine, done func(error)) {
	called, floor, receipt := w.tick(), w.Checker.Floor(m.Home), w.accepted[m.Home]
	own, other := w.PoorAccount(m.Home), w.RichAccount(w.anyOutpost())
	look := func(l *ledger.Ledger) error {
		b, err := l.Balance(own)
		if err != nil {
			return err
		}
		w.Checker.Reflected(m.Home, floor, b.FinalPosition)
		w.noteCleared(m.Home, b.Ahead.Through, &w.readAhead)
		w.Checker.ReadBalance(own, balanceRead(l, &b, called, w.tick()))
		w.Checker.SawBalance(m.Home, b.FinalPosition, own, b.Final)
		if b.Ahead.Through != 0 || b.Ahead.Total() != (entry.Total{}) {
			if err := w.readCredits(l, own, called); err != nil {
				return err
			}
		}
		if w.reads++; w.reads%8 == 0 {
			past, err := l.BalanceAt(other, ledger.Bound{Position: 1 + entry.Position(w.rand.Uint64N(uint64(b.FinalPosition)))})
			if err != nil {
				return err
			}
			w.Checker.SawBalance(m.Home, past.Position, other, past.Final)
		}
		if receipt.Number == 0 {
			return nil
		}
		found, err := l.Payment(m.Home, receipt.Number)
		if row := found.Row; err == nil {
			w.Checker.Read(m.Home, receipt, check.FieldsOf(&row.Entry))
		} else if errors.Is(err, ledger.ErrNotFound) {
			w.Checker.Read(m.Home, receipt, nil)
		}
		return err
	}
	m.Receive(w.upTo(ms), func(r *replica.Replica) {
		process := m.process
		r.ReadAsync(func(l *ledger.Ledger, err error) {
			if m.process != process {
				return
			}
			if err == nil {
				err = r.Check(look(l))
			}
			done(err)
		})
	})
}

// balanceRead must follow the read within one task, so that no command comes between.
func balanceRead(l *ledger.Ledger, b *ledger.Balance, called, returned int64) check.BalanceRead {
	return check.BalanceRead{
		Available: b.Available, Final: b.FinalPosition, Called: called, Returned: returned,
		Ahead: entry.Amount(b.Ahead.Total().Lo), Cleared: b.Ahead.Through, Arrived: check.ArrivedOf(l.Summary().Credit.Counts),
	}
}

func (w *World) noteCleared(home entry.Outpost, through entry.Stamp, count *int) {
	if w.Checker.Cleared(home, through); through != 0 {
		*count++
	}
}

// Load makes calls of every kind until stop is called. bulkRows bounds the size of batches.
func (w *World) Load(bulkRows int) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		if stopped {
			return
		}
		home := w.anyOutpost()
		if w.banks != nil && w.rand.IntN(4) == 0 {
			w.banks[home].freeze()
		}
		switch dice := w.rand.IntN(100); {
		case dice < 45 || w.unsettled > 24:
			machines := w.Outposts[home]
			w.read(machines[w.rand.IntN(len(machines))], func(error) {})
		case w.shopping && dice%2 == 0:
			for _, r := range w.shopRequests(home) {
				w.Submit(alone(r))
			}
		case dice < 80:
			c := w.Pay(w.PoorAccount(home), w.PoorAccount(w.anyOutpost()), 1+entry.Amount(w.rand.IntN(poor)))
			if w.rand.IntN(5) == 0 {
				w.send(w.anyReplica(home), c, func() {}) // a retry that races its original
			}
		case dice < 94:
			w.Submit(w.Bulk(home, 1+w.rand.IntN(bulkRows)))
		case dice < 98:
			b := w.Bulk(home, 1+w.rand.IntN(5))
			b.Atomic, b.Key = true, w.newKey()
			b.Requests[0].Amount += entry.Amount(w.rand.IntN(2)) * 100 * rich
			w.Submit(b)
		default:
			w.Submit(&ledger.Batch{Bank: w.someBank(home), Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(home, 0), Amount: 9, Memo: w.text("Newcomer"), Key: w.newKey()}}})
		}
		w.Sim.After(w.upTo(20*ms), next)
	}
	next()
	return func() { stopped = true }
}
