package bench

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
)

// settleWithin is how long a request is retried before the run is given up.
const settleWithin = 3 * time.Minute

var errShed = errors.New("turned away")

// request is one payment as a sender remembers it.
type request struct {
	workload.Payment
	key   string
	first *check.Answer // set on its second sending
}

// sender is one client of a load. It has one call in flight at a time.
type sender struct {
	*load
	// again holds, by outpost, the payments that are due a second sending. They
	// go in its next batch, as they would through a gateway.
	again map[entry.Outpost][]request

	requests []request
	messages []api.Payment
	pointers []*api.Payment
	receipts []check.Receipt
	keys     []byte
}

func (s *sender) run(tickets *schedule) error {
	s.again = map[entry.Outpost][]request{}
	for t, ok := tickets.next(); ok && s.await(t.due); t, ok = tickets.next() {
		if err := s.send(t); err != nil {
			return err
		}
		if again := len(s.again[t.home]); again > 0 && (s.batch == 1 || again+s.batch > api.MaxBatch) {
			if err := s.send(ticket{home: t.home}); err != nil {
				return err
			}
		}
	}
	for home, again := range s.again {
		if len(again) > 0 {
			if err := s.send(ticket{home: home}); err != nil {
				return err
			}
		}
	}
	return nil
}

// await reports false if the load has stopped by the time due. A short wait
// doesn't watch for that, or thousands of senders would queue for one channel's lock.
func (s *sender) await(due time.Time) bool {
	if wait := time.Until(due); wait < time.Second/2 {
		time.Sleep(wait)
	}
	return sleepUntil(s.sending.Done(), due)
}

func (s *sender) send(t ticket) error {
	if s.resend != nil {
		s.again[t.home], t.payments = s.resend.draw(s.again[t.home], t.home, t.payments), 0
	}
	if s.compose(t); len(s.requests) == 0 {
		return nil
	}
	sent := time.Now()
	if t.due.IsZero() {
		t.due = sent
	}
	floor := s.rig.checker.Floor(t.home)
	answers, final, err := s.call(t.home)
	if errors.Is(err, errShed) {
		s.outposts[t.home].turnedAway(sent, t.payments)
		return nil
	}
	if err != nil {
		return fmt.Errorf("pay at %s: %w", s.rig.network.Name(t.home), err)
	}
	if len(answers) != len(s.requests) {
		return fmt.Errorf("%s gave %d answers to %d payments", s.rig.network.Name(t.home), len(answers), len(s.requests))
	}
	s.rig.checker.Reflected(t.home, floor, final)
	return s.record(t, sent, answers, final)
}

// compose fills in the next call. Without habits, each call has a generator of its
// own, so a seed gives the same payments whichever sender takes which ticket.
func (s *sender) compose(t ticket) {
	s.requests = append(s.requests[:0], s.again[t.home]...)
	s.again[t.home] = s.again[t.home][:0]
	if t.payments > 0 {
		generator := s.rig.population.Generator(t.home, s.rig.sites[t.home].requests.Add(1))
		now := time.Now()
		s.keys = s.keys[:0]
		for range t.payments {
			s.keys = generator.AppendKey(s.keys, s.rig.options.Keys, now)
		}
		s.draw(&s.rig.sites[t.home], generator)
	}
	if len(s.requests) > len(s.messages) {
		s.messages = make([]api.Payment, len(s.requests)+len(s.requests)/16)
	}
	s.pointers = s.pointers[:0]
	for i := range s.requests {
		r, m := &s.requests[i], &s.messages[i]
		m.Key, m.From, m.To = r.key, s.rig.names.of(r.From), s.rig.names.of(r.To)
		m.AmountMinor, m.Memo = int64(r.Amount), r.Memo
		s.pointers = append(s.pointers, m)
	}
}

// draw adds a payment for each of s.keys.
func (s *sender) draw(at *site, generator *workload.Generator) {
	if len(s.rig.options.Habits) > 0 {
		at.drawing.Lock()
		defer at.drawing.Unlock()
		at.habits = cmp.Or(at.habits, generator)
		generator = at.habits
	}
	for keys := string(s.keys); keys != ""; keys = keys[workload.KeyBytes:] {
		s.requests = append(s.requests, request{Payment: generator.Next(), key: keys[:workload.KeyBytes]})
		if r := &s.requests[len(s.requests)-1]; s.rig.options.References {
			r.Memo = workload.InMemo(r.key, r.Memo)
		}
		if s.rewrite != nil {
			s.rewrite(&s.requests[len(s.requests)-1].Payment)
		}
	}
}

// call sends the composed payments until they are settled.
func (s *sender) call(home entry.Outpost) (answers []*api.Answer, final entry.Position, err error) {
	attempt := func(c *client.Client) error {
		if s.batch == 1 {
			answer, err := c.Pay(s.rig.ctx, s.pointers[0])
			answers, final = []*api.Answer{answer}, entry.Position(answer.GetFinalPosition())
			return err
		}
		response, err := c.PayBatch(s.rig.ctx, &api.PayBatchRequest{Payments: s.pointers})
		answers, final = response.GetAnswers(), entry.Position(response.GetFinalPosition())
		return err
	}
	if s.shed {
		err := attempt(s.rig.oneShot[home])
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.Reason == api.ReasonOverloaded && failure.Outcome == api.OutcomeUnavailable {
			return nil, 0, errShed
		}
		if !client.Unsettled(err) {
			return answers, final, err
		}
	}
	err = s.rig.persist(func() error { return attempt(s.rig.clients[home]) })
	return answers, final, err
}

func (s *sender) record(t ticket, sent time.Time, answers []*api.Answer, final entry.Position) error {
	s.receipts = s.receipts[:0]
	var cleared entry.Stamp
	for i, message := range answers {
		r := &s.requests[i]
		if message.Outcome == api.OutcomeInvalid {
			return fmt.Errorf("payment %s was called invalid: %s", r.key, message.Reason)
		}
		answer, err := s.rig.readAnswer(t.home, message)
		if err != nil {
			return err
		}
		if cleared = max(cleared, answer.Cleared); r.first != nil {
			s.rig.checker.Retried(r.key, *r.first, answer)
			continue
		}
		if s.remember != nil {
			s.remember.add(t.home, request{r.Payment, r.key, new(answer)})
		}
		if r.Twice {
			s.again[t.home] = append(s.again[t.home], request{r.Payment, r.key, new(answer)})
		}
		if answer.Accepted() {
			s.receipts = append(s.receipts, check.Receipt{
				Number: answer.Number,
				Fields: check.Fields{From: r.From, To: r.To, Amount: r.Amount, Memo: r.Memo},
			})
		}
	}
	s.outposts[t.home].answered(t.due, sent, len(s.receipts), t.payments-len(s.receipts), len(answers)-t.payments)
	if s.timed != nil {
		s.timed(t.home, t.due)
	}
	if len(s.receipts) == 0 {
		return nil
	}
	s.rig.checker.Acknowledged(t.home, check.Reach{Final: final, Cleared: cleared}, s.receipts...)
	s.rig.sites[t.home].acknowledged(s.receipts[len(s.receipts)-1])
	s.rig.accepted.Add(int64(len(s.receipts)))
	if s.accepted != nil {
		for i := range s.receipts {
			s.accepted(t.due, &s.receipts[i])
		}
	}
	return nil
}

// readAnswer puts an answer from home in the checker's terms.
func (r *rig) readAnswer(home entry.Outpost, m *api.Answer) (check.Answer, error) {
	answer := check.Answer{Reason: m.Reason, Replayed: m.Replayed, Final: entry.Position(m.FinalPosition), Cleared: stampOf(m.ClearedThrough)}
	r.checker.Cleared(home, answer.Cleared)
	if m.Outcome != api.OutcomeAccepted {
		return answer, nil
	}
	id, err := r.network.ParseID(m.Id)
	if err != nil || id.Stream != home {
		return answer, fmt.Errorf("%s accepted a payment under the id %q", r.network.Name(home), m.Id)
	}
	if answer.Number = id.Number; id.Incarnation != 0 {
		r.sites[home].incarnation.Store(uint64(id.Incarnation))
	}
	return answer, nil
}

// stampOf is 0 for a time that is not set.
func stampOf(t *timestamppb.Timestamp) entry.Stamp {
	if t == nil {
		return 0
	}
	return entry.Stamp(entry.TimeOf(t.AsTime()))
}

// persist repeats a call for as long as it is not settled, up to settleWithin.
func (r *rig) persist(call func() error) error {
	err := call()
	for start := time.Now(); client.Unsettled(err) && r.err() == nil && time.Since(start) < settleWithin; {
		err = call()
	}
	return err
}
