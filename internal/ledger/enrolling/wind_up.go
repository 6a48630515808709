package enrolling

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
)

// These decide entries, so they are part of the format. Each keeps a step to a few milliseconds.
const (
	closedPerStep  = 1024
	numbersPerStep = 1 << 18
	datedPerStep   = 256
)

// windUp goes through the outpost's accounts, closes them and forwards their money. Holds and dated credits
// come after a pass, when nobody can make new ones. The last entry follows a pass that has met no money at all.
func (c *Clerk) windUp() (more bool, err error) {
	defer c.Own.Flush()
	sweep, into := &c.Roster.Sweep, c.Roster.Into(c.Home)
	if !c.MayForwardTo(into) { // an operator must name another account
		return false, nil
	}
	end := min(sweep.After+numbersPerStep, c.Accounts.HighestAccount)
	for closed := 0; sweep.After < end && closed < closedPerStep; {
		sweep.After++
		if had, err := c.empty(entry.NewAccount(c.Home, sweep.After), into); err != nil {
			return false, err
		} else if had {
			sweep.Again, closed = true, closed+1
		}
	}
	if sweep.After < c.Accounts.HighestAccount {
		return true, nil
	}
	if more, err = c.EndHolds(math.MaxInt64, entry.LeavingMemo); more || err != nil {
		return more, err
	}
	if more, err = c.forwardDated(into); more || err != nil {
		return more, err
	}
	again := sweep.Again
	*sweep = roster.Sweep{}
	// A span of doubt that never ended would keep every later period from being complete.
	if sponsor, _ := c.Roster.Sponsor(); !again && sponsor != c.Home && !c.Own.InDoubt && !c.Undelivered {
		c.writeLast()
	}
	return false, nil
}

// empty closes an account and forwards what is available in it. It reports whether the account was open or had any money.
// One that was closed before keeps its own payee, if that can still be paid.
func (c *Clerk) empty(id, into entry.Account) (bool, error) {
	a := c.Accounts.Known(id)
	if a == nil {
		return false, nil
	}
	open := c.Own.Manager.ClosedInto(id).None()
	if !open && a.Available == 0 && c.Own.Releaser.Waiting(id) == 0 && c.Own.Holds.Held(id) == 0 {
		return false, nil
	}
	forwards, err := c.Forwards(id)
	if err != nil {
		return false, err
	}
	if open || !forwards || c.Own.Manager.ClosedInto(id).Home() == c.Home {
		payee, err := c.payeeOf(id, into)
		if err != nil {
			return false, err
		}
		c.Own.Append(&request.Request{Kind: entry.Close, From: id, To: payee, Memo: entry.LeavingMemo}, entry.Extras{})
	}
	return true, c.Forward(id)
}

// payeeOf follows an account's closures until they leave this outpost. It gives the heir unless they end at an account that can be paid.
func (c *Clerk) payeeOf(id, heir entry.Account) (entry.Account, error) {
	// No account is closed into one that is closed already, so there is no circle within an outpost.
	for next := c.Own.Manager.ClosedInto(id); !next.None() && c.Format.Get() >= formats.V6; next = c.Own.Manager.ClosedInto(id) {
		if next.Home() != c.Home {
			if forwards, err := c.Forwards(id); !forwards {
				return heir, err
			}
			return next, nil
		}
		id = next
	}
	return heir, nil
}

// forwardDated releases some dated credits ahead of their time, and pays each on with its date. It does so in
// one atomic batch, since a restore that kept only the release would forward the money with no date.
func (c *Clerk) forwardDated(into entry.Account) (more bool, _ error) {
	reach, credits, err := c.Own.Releaser.Ahead(datedPerStep)
	if err != nil || len(credits) == 0 {
		return false, err
	}
	for _, credit := range credits {
		forwards, err := c.Forwards(credit.Account)
		if err == nil && !forwards {
			_, err = c.empty(credit.Account, into)
		}
		if err != nil {
			return false, err
		}
		if c.Accounts.Known(credit.Account).Frozen {
			c.Own.Append(&request.Request{Kind: entry.Unfreeze, From: credit.Account, Memo: entry.LeavingMemo}, entry.Extras{})
		}
	}
	c.Own.Append(&request.Request{Kind: entry.Release}, reach.Extras().WithMore(true))
	if err := c.Own.Releaser.CatchUp(); err != nil {
		return false, err
	}
	for i, credit := range credits {
		e := c.Own.Manager.Forwarding(credit.Account, c.Roster.Members[c.Home].Name, credit.Amount)
		c.Own.Append(new(request.For(&e)), entry.Extra{Release: credit.Time, More: i+1 < len(credits)}.Pack())
	}
	return true, nil
}
