package sim

import (
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/replica"
)

// bankClient is a bank that has some of an outpost's accounts. It follows their feed from one replica to the next, reads their trial balance, opens more, and keeps the outpost's books.
type bankClient struct {
	*World
	*check.Bank
	// restores says that outposts may be lost. The other clients' evidence then comes by another way, so the bank only follows its feed.
	restores bool
	// noFeed says that it only keeps the books.
	noFeed bool
	cursor []byte
	// caughtUp is the final position of the last page that had no more to give, and shown what the outpost then said of the bank.
	caughtUp entry.Position
	shown    *banking.Bank
	// listing is the cursor of a trial balance that is being read.
	listing []byte
	// freezing is the last freeze or unfreeze of one of its accounts.
	freezing *Call
	days     *check.Days
}

// AddBanks gives every outpost a bank.
func (w *World) AddBanks(restores bool) {
	w.Options.Ledger.FilePages = 2
	accounts, err := entry.ParseAccountRanges("1,5-8,1000-1999")
	w.Must(err)
	for home := range entry.Outpost(len(w.Outposts)) {
		b := &bankClient{World: w, Bank: w.Checker.NewBank(home, accounts, 30), restores: restores, days: w.Checker.NewDays(home, bookedAccounts)}
		w.banks = append(w.banks, b)
		w.Sim.After(ms, b.act)
	}
}

// AddBookkeepers gives every outpost a bank that follows no feed.
func (w *World) AddBookkeepers() {
	w.AddBanks(true)
	for _, b := range w.banks {
		b.noFeed = true
	}
}

// stayingBanks leaves out the banks of the outposts that have left.
func (w *World) stayingBanks() []*bankClient {
	return slices.DeleteFunc(slices.Clone(w.banks), func(b *bankClient) bool { return w.left.Has(b.Home) })
}

// tellBanks shows the feeds' checkers a request before it is sent.
func (w *World) tellBanks(r *ledger.Request) {
	for _, b := range w.banks {
		b.Sent(r.Key, r.Scope(), check.Fields{From: r.From, To: r.To, Amount: r.Amount}, r.Of)
	}
}

func (b *bankClient) act() {
	m, receipt := pick(b.Sim, b.Outposts[b.Home]...), b.accepted[b.Home]
	m.Receive(b.upTo(ms), func(r *replica.Replica) {
		process := m.process
		r.ReadAsync(func(l *ledger.Ledger, err error) {
			if err == nil && m.process == process {
				_ = r.Check(errors.Join(b.charter(r, l), b.follow(l, receipt), b.list(l), b.keepBooks(r, l))) // damage stops the replica, and the bank asks again
			}
		})
	})
	b.Sim.After(b.upTo(100*ms), b.act)
}

// charter takes the next step in setting the bank up, which a restore can undo.
func (b *bankClient) charter(r *replica.Replica, l *ledger.Ledger) (err error) {
	banks, command := l.Banks(), banking.Command{}
	switch b.shown = banks.With(b.Accounts); {
	case b.shown != nil && b.shown.Limit != nil && *b.shown.Limit == b.Limit && !b.shown.LimitLost:
		return nil
	case b.shown != nil:
		command.Limit = &banking.Limit{Bank: b.shown.Bank, Amount: b.Limit}
	case banks.Draft == nil:
		command.Begin = b.Accounts
	default:
		command.Finish = &banking.Finish{Index: banks.Draft.Index}
		command.Finish.Earlier, err = l.DepositsBefore(banks.Draft)
	}
	if err == nil {
		r.ControlAsync(ledger.Control{Part: banking.Part.Command(command)}, func(error) {})
	}
	return err
}

func (b *bankClient) follow(l *ledger.Ledger, acknowledged check.Receipt) (err error) {
	if b.noFeed {
		return nil
	} else if b.cursor == nil {
		if b.cursor, err = l.FeedCursor(ledger.Bound{Position: 1}); err != nil {
			return err
		}
	}
	page, err := l.FeedOfAll(b.Accounts, b.cursor, pick(b.Sim, 1, 30, 10_000, 10_000))
	if b.Require(!errors.Is(err, ledger.ErrBadCursor), "a bank's cursor was refused: %v", err); err != nil {
		return err
	}
	b.Fed(page.TakenBack, feedEntries(page.Rows))
	if b.cursor = page.Next; !page.More {
		b.caughtUp = page.FinalPosition
		b.CaughtUp(acknowledged)
	}
	return nil
}

func (b *bankClient) list(l *ledger.Ledger) (err error) {
	if b.restores {
		return nil
	} else if b.listing == nil {
		b.listing, err = l.BalancesCursor(ledger.Bound{Position: 1 + entry.Position(b.rand.Uint64N(uint64(l.FinalPosition())))})
		return err
	}
	page, err := l.Books(b.Accounts, b.listing, false, 4)
	if err != nil {
		return err
	}
	for _, a := range page.Accounts {
		b.Checker.SawBalance(b.Home, page.Position, a.ID, a.Closing)
	}
	b.listing = page.Next
	return nil
}

// freeze has the bank or an operator freeze or unfreeze the first account that the bank has opened, unless such a call is on its way.
func (b *bankClient) freeze() {
	i := slices.IndexFunc(b.opened, b.Has)
	if i < 0 || b.restores || b.freezing != nil && b.freezing.Answers == nil {
		return
	}
	r := ledger.Request{Kind: pick(b.Sim, entry.Freeze, entry.Unfreeze), From: b.opened[i], Key: b.newKey()}
	b.freezing = b.Submit(&ledger.Batch{Bank: b.someBank(b.Home), Requests: []ledger.Request{r}})
}

// someBank is the sender of half the openings at an outpost, once that has set the bank's limit.
func (w *World) someBank(home entry.Outpost) entry.Bank {
	if w.banks == nil || w.banks[home].shown == nil || w.banks[home].shown.Limit == nil || w.rand.IntN(2) == 0 {
		return entry.Bank{}
	}
	return w.banks[home].shown.Bank
}

func (w *World) settleBanks(history entry.Packed, summaries []check.Summary) {
	for _, b := range w.stayingBanks() {
		if b.settleBooks(history, &summaries[b.Home]); b.noFeed {
			continue
		}
		b.caughtUp = 0
		w.Await(time.Minute, "a bank's feed to catch up", func() bool { return b.caughtUp == w.total() && b.shown != nil })
		b.Bank.Settle(history, b.shown.Net)
	}
}
