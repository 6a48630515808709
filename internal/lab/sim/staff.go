package sim

import (
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/replica"
)

// people has the operators' tokens. One person has two, and the token 7 names nobody.
var people = map[uint64]string{1: "ann", 3: "ann", 5: "bo"}

// staff is an outpost's operators. They turn the rule on and off, give orders, send old ones again, and approve or decline whatever is open, their own too.
type staff struct {
	*World
	*check.Oversight
	home entry.Outpost
	// restores says that outposts may be lost. Payments' evidence then comes by another way, so the staff make none.
	restores bool
	// finishing says that they begin no more payments.
	finishing, stopped bool
	orders             []*instruction
	// paying is the order of the last payment, which is sent until it has been approved and answered.
	paying  *instruction
	payment *Call
}

type instruction struct {
	check.Order
	act     oversight.Act
	command ledger.Control
}

// AddStaff gives every outpost operators.
func (w *World) AddStaff(restores bool) {
	w.Options.Ledger.FilePages = 2
	for home := range entry.Outpost(len(w.Outposts)) {
		s := &staff{World: w, Oversight: w.Checker.NewOversight(home, people), home: home, restores: restores}
		w.staff = append(w.staff, s)
		w.Sim.After(ms, s.act)
	}
}

func (s *staff) newOrder(tokens ...uint64) *instruction {
	text := fmt.Append(nil, "order ", s.tick())
	o := &instruction{Order: check.Order{Token: pick(s.Sim, tokens...)}}
	o.act = oversight.Act{Call: "Order", Person: people[o.Token], Request: text, Fields: text, Need: oversight.UnderRule}
	return o
}

func (s *staff) act() {
	if s.stopped {
		return
	}
	switch dice := s.rand.IntN(100); {
	case dice < 10 || s.orders == nil:
		o := s.newOrder(1, 3, 5, 7)
		o.command.CancelPlan = 1 << 60 // it is refused, and so disturbs nobody, but it passes the same gate
		if s.rand.IntN(3) == 0 {
			o.Rule, o.Lasts, o.act.Need = new(s.rand.IntN(4) > 0), time.Duration(s.Net.Speed*float64(pick(s.Sim, time.Second, time.Hour))), oversight.Always
			o.command = ledger.Control{Oversee: &oversight.Command{Set: &oversight.Setting{Rule: oversight.Rule{On: *o.Rule, Wait: o.Lasts}}}}
		}
		s.orders = append(s.orders[max(len(s.orders)-3, 0):], o)
	case dice < 50:
		s.send(pick(s.Sim, s.orders...))
	case dice < 65 && !s.restores:
		s.pay()
	default:
		s.decide()
	}
	s.Sim.After(s.upTo(100*ms), s.act)
}

func (s *staff) control(by uint64, act oversight.Act, c ledger.Control, done func(error)) {
	c.By, c.Act = ledger.TokenID(by), &act
	s.anyReplica(s.home).Receive(s.upTo(ms), func(r *replica.Replica) { r.ControlAsync(c, done) })
}

func (s *staff) ask(o *instruction) {
	s.control(o.Token, o.act, ledger.Control{Oversee: &oversight.Command{Ask: true}}, func(error) {})
}

func (s *staff) send(o *instruction) {
	act, text := o.act, string(o.act.Request)
	act.Once = uint64(s.tick())
	s.Sent(text, o.Order)
	s.control(o.Token, act, o.command, func(err error) {
		switch {
		case errors.Is(err, oversight.ErrNeedsApproval):
			s.ask(o)
			fallthrough
		case errors.Is(err, oversight.ErrNeedsPerson), errors.Is(err, ledger.ErrOldFormat):
			s.Answered(text, false)
		case err == nil, errors.Is(err, ledger.ErrControl):
			s.Answered(text, true)
		}
	})
}

func (s *staff) pay() {
	switch {
	case s.paying != nil && s.payment.Answers == nil:
		s.ask(s.paying)
		return
	case s.paying != nil:
		s.Answered(string(s.paying.act.Request), true)
	}
	if s.paying = nil; s.finishing {
		return
	}
	s.paying = s.newOrder(1, 5)
	s.paying.Keyed = true
	s.Sent(string(s.paying.act.Request), s.paying.Order)
	batch := s.Bulk(s.home, 1+s.rand.IntN(3))
	batch.Token, batch.Act = ledger.TokenID(s.paying.Token), &s.paying.act
	s.payment = s.Submit(batch)
}

func (s *staff) inspect(look func(*ledger.Ledger) error) {
	m := s.anyReplica(s.home)
	m.Receive(s.upTo(ms), func(r *replica.Replica) {
		process := m.process
		r.InspectAsync(func(l *ledger.Ledger, err error) {
			if err == nil && m.process == process {
				_ = r.Check(look(l)) // damage stops the replica, and the staff ask again
			}
		})
	})
}

func (s *staff) decide() {
	s.inspect(func(l *ledger.Ledger) error {
		desk, _, _ := l.Oversight()
		if len(desk.Requests) == 0 {
			return nil
		}
		id, by := pick(s.Sim, desk.Requests[max(len(desk.Requests)-pick(s.Sim, 2, 8), 0):]...).ID, pick[uint64](s.Sim, 1, 3, 5, 5, 7)
		command := pick(s.Sim, oversight.Command{Approve: id}, oversight.Command{Approve: id}, oversight.Command{Approve: id}, oversight.Command{Decline: id})
		s.control(by, oversight.Act{Call: "Decide", Person: people[by]}, ledger.Control{Oversee: &command}, func(error) {})
		return nil
	})
}

func readTrail(trail *oversight.Trail) (records []check.AuditRecord, _ error) {
	for r, err := range trail.From(1, 0) {
		if err != nil {
			return nil, err
		}
		record := check.AuditRecord{
			Number: r.Number, At: r.At, Event: r.Event.String(), Token: uint64(r.Token), Request: string(r.Request), Approval: uint64(r.Approval), ApproverToken: uint64(r.Approver.Token),
		}
		if r.Event == oversight.Restored && r.Subject != "" {
			record.Recalled = new(r.Subject == oversight.RecalledOn)
		}
		records = append(records, record)
	}
	return records, nil
}

// settleStaff has the checker judge each outpost's trail.
func (w *World) settleStaff() {
	for _, s := range w.staff {
		s.finishing = true
	}
	for _, s := range w.staff {
		w.Await(2*time.Minute, "an operator's payment to be approved", func() bool { return s.paying == nil })
		s.stopped = true
		w.Sim.Run(giveUpAfter)
		read := false
		w.Await(time.Minute, "the audit trail", func() bool {
			s.inspect(func(l *ledger.Ledger) error {
				desk, trail, _ := l.Oversight()
				records, err := readTrail(&trail)
				if err == nil && !read {
					read = true
					w.t.Logf("%d records, of which %d are approved acts", len(records), s.Oversight.Settle(records, desk.Rule.On))
				}
				return err
			})
			w.Sim.Run(20 * ms)
			return read
		})
	}
}
