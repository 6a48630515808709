//go:build long

package trial

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
)

// write is one request, however often it is sent.
type write struct {
	site   *site
	rows   []fields
	keys   []string
	atomic bool
	// mayBeUnknown says that the payee's opening may not have reached the site.
	mayBeUnknown bool
	first        span
	// advised is what each row's payer had been advised of before that.
	advised []*timestamppb.Timestamp
	// doubtful counts the attempts that are under way, or that may have had an effect.
	doubtful atomic.Int32

	mu      sync.Mutex
	answers []*api.Answer
	fresh   bool
}

func (tr *trial) payments(s *site, rows ...fields) *write {
	w := &write{site: s, rows: rows, first: tr.begin(s)}
	for _, f := range rows {
		w.advised = append(w.advised, s.advised(f.from))
		w.keys = append(w.keys, fmt.Sprintf("%s-%09d", tr.run, tr.keys.Add(1)))
	}
	return w
}

func (tr *trial) operation(s *site, f fields) *write { return tr.payments(s, f) }

func (tr *trial) send(w *write, c *client.Client) ([]*api.Answer, uint64, error) {
	f, key := w.rows[0], w.keys[0]
	payment := func(i int) *api.Payment {
		f := w.rows[i]
		return &api.Payment{Key: w.keys[i], From: tr.account(f.from), To: tr.account(f.to), AmountMinor: f.amount, Memo: f.memo}
	}
	if len(w.rows) > 1 {
		batch := &api.PayBatchRequest{Atomic: w.atomic}
		for i := range w.rows {
			batch.Payments = append(batch.Payments, payment(i))
		}
		if w.atomic {
			batch.Key = "all-" + key
		}
		response, err := c.PayBatch(tr.ctx, batch)
		return response.GetAnswers(), response.GetFinalPosition(), err
	}
	var answer *api.Answer
	var err error
	switch f.kind {
	case entry.Payment:
		answer, err = c.Pay(tr.ctx, payment(0))
	case entry.Open:
		answer, err = c.OpenAccount(tr.ctx, &api.OpenAccountRequest{Key: key, Name: f.memo, BalanceMinor: f.amount})
	case entry.Deposit:
		answer, err = c.Deposit(tr.ctx, &api.CashRequest{Key: key, Account: tr.account(f.to), AmountMinor: f.amount})
	case entry.Withdrawal:
		answer, err = c.Withdraw(tr.ctx, &api.CashRequest{Key: key, Account: tr.account(f.from), AmountMinor: f.amount})
	case entry.Rename:
		answer, err = c.RenameAccount(tr.ctx, &api.RenameAccountRequest{Key: key, Account: tr.account(f.from), Name: f.memo})
	case entry.Freeze:
		answer, err = c.Freeze(tr.ctx, &api.FreezeRequest{Key: key, Account: tr.account(f.from)})
	case entry.Unfreeze:
		answer, err = c.Unfreeze(tr.ctx, &api.FreezeRequest{Key: key, Account: tr.account(f.from)})
	}
	return []*api.Answer{answer}, answer.GetFinalPosition(), err
}

// attempt sends w once, and records what came of it.
func (tr *trial) attempt(w *write, c *client.Client) error {
	call := tr.begin(w.site)
	w.doubtful.Add(1)
	answers, final, err := tr.send(w, c)
	if failure, ok := errors.AsType[*client.Error](err); ok {
		tr.count("writes not settled: "+failure.Outcome+", "+failure.Reason, 1)
		tr.require(failure.Outcome != api.OutcomeInvalid, once, "%s called the sound request %s invalid: %v", w.site.name, w.keys[0], err)
		if failure.Outcome == api.OutcomeUnavailable {
			w.doubtful.Add(-1)
		}
	}
	if err == nil && tr.require(len(answers) == len(w.rows), once, "%d answers to %d rows", len(answers), len(w.rows)) {
		tr.end(w.site, &call, final)
		tr.answered(w, answers, call.ended, final)
	}
	return err
}

// settle repeats w until it is answered, and gives the first row's answer, or nil if it never is.
func (tr *trial) settle(w *write, c *client.Client) *api.Answer {
	for client.Unsettled(tr.attempt(w, c)) {
		if c = w.site.leader; !sleep(tr.ctx, 20*time.Millisecond) {
			tr.require(false, converges, "%s never settled %s", w.site.name, w.keys[0])
			break
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.answers == nil {
		return nil
	}
	return w.answers[0]
}

func (tr *trial) answered(w *write, answers []*api.Answer, ended time.Duration, final uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, replayed := w.site, answers[0].Replayed
	if replayed {
		tr.count("writes replayed", 1)
		tr.require(w.doubtful.Load() > 1, once, "%s replayed %s, though it had turned every other attempt away", s.name, w.keys[0])
	} else {
		tr.require(!w.fresh, once, "%s answered %s as new twice", s.name, w.keys[0])
		w.fresh = true
	}
	if w.answers != nil {
		for i, a := range answers {
			was := w.answers[i]
			tr.require(a.Outcome == was.Outcome && a.Id == was.Id && a.Reason == was.Reason && a.Account == was.Account,
				once, "%s answered %s with {%v}, and then with {%v}", s.name, w.keys[i], was, a)
		}
		return
	}
	w.answers = answers
	call := w.first
	call.ended = ended
	// A replay tells only that the decision came at its final position or before.
	if !replayed {
		call.final = final
	}
	var previous uint64
	accepted := 0
	for i, a := range answers {
		if w.atomic {
			tr.require(a.Outcome == answers[0].Outcome, once, "%s took only part of the atomic batch %s", s.name, w.keys[0])
		}
		if a.Outcome != api.OutcomeAccepted {
			tr.refused(w, i, call)
			continue
		}
		number := tr.accepted(w, i, final)
		tr.require(!w.atomic || i == 0 || number == previous+1, once, "the atomic batch %s is not in one piece", w.keys[0])
		previous, accepted = number, accepted+1
	}
	tr.count("accepted: "+w.rows[0].kind.String(), accepted)
	s.keep(w)
}

// keep holds on to a sample of all settled writes, to ask about them again.
func (s *site) keep(w *write) {
	const sample = 500
	if w.rows[0].kind == entry.Payment {
		s.latest.Store(w)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) < sample {
		s.kept = append(s.kept, w)
	} else if rand.IntN(100) == 0 {
		s.kept[rand.IntN(sample)] = w
	}
}

func (tr *trial) accepted(w *write, row int, final uint64) uint64 {
	s, f, a := w.site, w.rows[row], w.answers[row]
	id, err := tr.lab.Network.ParseID(a.Id)
	number := uint64(id.Number)
	if f.kind == entry.Open && err == nil {
		f.to, err = tr.lab.Network.ParseAccount(a.Account)
	}
	if err != nil || id.Stream != s.home || number <= w.first.number || !s.claim(number, claim{f.sum(), w.first.sent}) {
		tr.require(false, saved, "%s gave %s the id %s, which is taken or earlier than %d, acknowledged before it", s.name, w.keys[row], a.Id, w.first.number)
		return number
	}
	raise(&s.number, number)
	if s.watches(f.from) && f.amount > 0 {
		tr.expect(func(r *replay) {
			had := r.books[f.from].available(number-1, final)
			if had < f.amount {
				had += r.books[f.from].ahead(final, a.ClearedThrough)
				tr.count("checked: debits that needed an advice", 1)
				// A replay names the newest advice that was spent, which may be later than its own debit.
				postings := r.books[f.from].postings
				i := slices.IndexFunc(postings, func(m posting) bool { return m.stream == s.home && m.number == number })
				tr.require(a.Replayed || i >= 0 && a.ClearedThrough.AsTime().UnixNano() < postings[i].stamp, funded, "%s spent an advice that is not before it: {%v}", a.Id, a)
			}
			tr.require(had >= f.amount, funded, "%s took %d from %s, which had %d with %d entries final", a.Id, f.amount, tr.account(f.from), had, final)
			if r.books[f.from].available(number-1, 0) < f.amount {
				tr.count("checked: debits that needed a remote credit", 1)
			}
		})
	}
	return number
}

func (s *site) claim(number uint64, c claim) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.first == 0 {
		s.first = number
	}
	i := int(number - s.first)
	if i >= len(s.claims) {
		s.claims = append(s.claims, make([]claim, i+1-len(s.claims))...)
	}
	if i < 0 || s.claims[i].fields != 0 {
		return false
	}
	s.claims[i] = c
	return true
}

func (s *site) watches(a entry.Account) bool {
	return a >= s.watched[0] && a <= s.watched[len(s.watched)-1]
}

// refused requires that the reason was true at some moment of the call.
func (tr *trial) refused(w *write, row int, call span) {
	s, f, a := w.site, w.rows[row], w.answers[row]
	tr.count("refused: "+a.Reason, 1)
	needed := f.amount
	if w.atomic { // its rows have one payer, who is never the payee
		for _, earlier := range w.rows[:row] {
			needed += earlier.amount
		}
	}
	switch {
	case a.Reason == api.ReasonUnknownPayee && w.mayBeUnknown, a.Reason == "batch_refused" && w.atomic:
	case a.Reason != api.ReasonInsufficientFunds && a.Reason != api.ReasonFrozen:
		tr.require(false, reads, "%s answered %+v with {%v}", s.name, f, a)
	case s.watches(f.from):
		tr.expect(func(r *replay) {
			b := r.books[f.from]
			ahead := b.ahead(call.final, w.advised[row])
			if ahead > 0 {
				tr.count("checked: refusals with money cleared ahead", 1)
			}
			justified := b.during(s, call, func(at standing) bool {
				if a.Reason == api.ReasonFrozen {
					return at.frozen
				}
				return b.available(at.number, call.final)+ahead < needed
			})
			tr.require(justified, reads, "%s refused %+v as %s, which was never so during %+v", s.name, f, a.Reason, call)
		})
	}
}
