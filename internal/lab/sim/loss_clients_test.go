package sim

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// lossClients is the users of a network whose outposts are lost and restored. They
// send old requests again at any time, and each request's memo tells it from all others.
type lossClients struct {
	*World
	evidence *check.Restores
	// lives has the life that each machine's data is of.
	lives   map[*Machine]*check.Life
	batches []*ledger.Batch
	given   [][]entry.ID // by outpost, oldest first
	// atomicRows, unless it is 0, makes every bulk payment atomic, and lets one in ten have up to so many rows.
	atomicRows int
	// onReceipt hears of each answer.
	onReceipt func(*Machine, ledger.Receipt)
}

func (c *lossClients) begin(b *ledger.Batch) {
	for i := range b.Requests {
		b.Requests[i].Memo = c.text(fmt.Sprintf("Nr %d %d", len(c.batches), i))
	}
	c.batches = append(c.batches, b)
	c.repeat(b)
}

// repeat sends a batch until some life answers it.
func (c *lossClients) repeat(b *ledger.Batch) {
	answered := false
	c.persist(homeOf(b), func() bool { return answered }, func(m *Machine, done func()) {
		called := c.tick()
		m.Receive(c.upTo(ms), func(r *replica.Replica) {
			process, life := m.process, c.lives[m]
			for i := range b.Requests {
				c.evidence.Sent(life, b.Requests[i].Key, fieldsOf(&b.Requests[i]), called)
			}
			r.SubmitAsync(b, func(receipt ledger.Receipt, err error) {
				if m.process != process {
					return
				}
				c.Require(!errors.Is(err, ledger.ErrBadBatch), "%v answered: %v", m, err)
				if err == nil {
					answered = true
					c.record(m, b, receipt, called)
				}
				done()
			})
		})
	})
}

func (c *lossClients) record(m *Machine, b *ledger.Batch, receipt ledger.Receipt, called int64) {
	c.onReceipt(m, receipt)
	c.noteCleared(m.Home, receipt.Cleared, &c.spentAhead)
	returned := c.tick()
	for i, a := range receipt.Answers {
		reply := check.Reply{
			Opened: a.Account, Reason: a.Reason.String(), Replayed: a.Replayed, Invalid: a.Outcome == ledger.Invalid,
			Final: receipt.FinalPosition, Cleared: receipt.Cleared, Arrived: check.ArrivedOf(receipt.Arrived), Called: called, Returned: returned,
		}
		if a.Outcome == ledger.Accepted || a.Reason == ledger.PossibleDuplicate {
			reply.ID = a.ID(m.Home)
			c.given[m.Home] = append(c.given[m.Home], reply.ID)
		}
		if c.notePaid(m.Home, &b.Requests[i], a); a.Outcome == ledger.Accepted {
			c.noteSale(&b.Requests[i], reply.ID)
		}
		if receipt.Batch.Outcome == ledger.Accepted {
			reply.Batch = entry.Range{First: receipt.Answers[0].Number, Last: receipt.Answers[len(receipt.Answers)-1].Number}
		}
		if a.Outcome == ledger.Accepted && !a.Replayed && b.Requests[i].Kind == entry.Open {
			c.noteOpened(a.Account)
		}
		c.evidence.Answered(c.lives[m], b.Requests[i].Key, reply)
	}
}

// look reads a balance, the history's hash and an earlier payment at one replica.
func (c *lossClients) look(m *Machine) { c.lookAt(m, c.PoorAccount(m.Home)) }

func (c *lossClients) lookAt(m *Machine, account entry.Account) {
	v := check.View{BalanceRead: check.BalanceRead{Called: c.tick()}, Account: account}
	if given := c.given[m.Home]; len(given) > 0 {
		v.Asked = given[len(given)-1-c.rand.IntN(min(len(given), pick(c.Sim, 1, 30, len(given))))]
	}
	m.Receive(c.upTo(ms), func(r *replica.Replica) {
		process := m.process
		r.ReadAsync(func(l *ledger.Ledger, err error) {
			if m.process == process && err == nil && r.Check(fill(&v, l)) == nil {
				v.Returned = c.tick()
				c.noteCleared(m.Home, v.Cleared, &c.readAhead)
				c.lives[m].Showed(v)
			}
		})
	})
}

func fill(v *check.View, l *ledger.Ledger) error {
	// A period that ends at the newest final entry's date, or at the frontier, is often final.
	s := l.Summary()
	newest, _, err := s.View.Get(v.Account.Home(), s.Final.Counts[v.Account.Home()])
	if err != nil {
		return err
	}
	for _, end := range []entry.Time{newest.AcceptedAt, entry.Time(s.Frontier)} {
		if coverage, err := l.Coverage(end - 1); err != nil {
			return err
		} else if coverage.Final {
			v.FinalBefore = max(v.FinalBefore, end)
		}
	}
	b, err := l.Balance(v.Account)
	if err != nil {
		return err
	}
	v.BalanceRead, v.Balance = balanceRead(l, &b, v.Called, 0), b.Final
	if v.Hash, _, err = l.HashAt(v.Final); err != nil || v.Asked.Number == 0 {
		return err
	}
	found, err := l.PaymentByID(v.Asked)
	if row := found.Row; err == nil {
		v.Found = check.FieldsOf(&row.Entry)
	} else if errors.Is(err, ledger.ErrNotFound) || errors.Is(err, ledger.ErrLost) {
		return nil
	}
	return err
}

// act makes one call, unless too many are waiting at the outpost that it picks.
func (c *lossClients) act(bulkRows int) {
	home := c.anyOutpost()
	switch dice := c.rand.IntN(100); {
	case dice < 35 || c.waiting[home] > 8:
		c.look(pick(c.Sim, c.Outposts[home]...))
	case c.shopping && dice%2 == 0:
		c.shop(home)
	case dice < 75:
		r := c.Payment(c.PoorAccount(home), c.PoorAccount(c.anyOutpost()), 1+entry.Amount(c.rand.IntN(poor)))
		c.begin(&ledger.Batch{Requests: []ledger.Request{r}})
	case dice < 85 && c.atomicRows > 0:
		if dice == 75 {
			bulkRows = c.atomicRows
		}
		b := c.Bulk(home, 1+c.rand.IntN(bulkRows))
		b.Atomic, b.Key = true, c.newKey()
		c.begin(b)
	case dice < 85:
		c.begin(c.Bulk(home, 1+c.rand.IntN(bulkRows)))
	case dice < 87:
		b := c.Bulk(home, 1+c.rand.IntN(5))
		b.Atomic, b.Key = true, c.newKey()
		c.begin(b)
	case dice < 90:
		c.begin(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(home, 0), Amount: 9, Key: c.newKey()}}})
	case len(c.batches) > 0:
		c.repeat(pick(c.Sim, c.batches...))
	}
}

// repeatAll sends every request once more, so that each entry that is left has an answer.
func (c *lossClients) repeatAll() {
	for _, b := range c.batches {
		c.Await(giveUpAfter*100, "calls to be answered", func() bool { return c.unsettled < 50 })
		c.repeat(b)
	}
}
