package vault

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// MayVouch refuses if the vault shows more than any disk in reach has. It also refuses if the vault
// gives no answer, unless the operator has discarded the vault. The replica then passes without it.
func (k *Keeper) MayVouch(discarded bool, done func(error)) {
	v, ticket := k.Replica.View(), k.ticket.Load()
	if !v.Open {
		done(errors.New("this replica has no data open to compare with the vault; try again, unless `meridian status` shows it as rejoining"))
		return
	}
	if v.Leading && ticket == 0 {
		done(nil)
		return
	}
	var over atomic.Bool
	end := func(why string, unanswered error) {
		switch {
		case over.Swap(true):
		case why != "":
			done(fmt.Errorf("this disk is from the past: %s; start the replica that has the rest, or run `meridian backup restore --from-vault`", why))
		case unanswered != nil && !discarded:
			done(fmt.Errorf("the vault may have payments that this disk lacks, and has not answered: %w; "+
				"mend that and try again, or, if the vault is gone, add `--discard vault`", unanswered))
		case unanswered != nil:
			k.Log.Warn("an operator has vouched without the vault", "err", unanswered)
			k.guard.pass(ticket)
			done(nil)
		default:
			done(nil)
		}
	}
	var watch func()
	watch = func() {
		if err := k.hung(); err != nil {
			end("", err)
		} else if !over.Load() {
			k.Timers.After(shipEvery, watch)
		}
	}
	k.Timers.Post(watch)
	k.shipper.loop.Post(func() { end(k.beyondDisks(&v)) })
}

// beyondDisks says what the vault has that no disk in reach does, if anything. It blocks.
func (s *site) beyondDisks(before *View) (why string, unanswered error) {
	e, err := s.gather(before.Lineage, confirmed(before))
	if err != nil {
		return "", err
	}
	v := s.Replica.View()
	if v.State.Ships(v.Lineage) { // or else it may be a restore that has yet to be applied
		why = e.laterLineage(&v)
	}
	if head := e.head(); head > v.Longest {
		why = fmt.Sprintf("its vault has the log up to entry %d, and no replica in reach has more than %d", head, v.Longest)
	}
	return why, e.emptied(&v)
}
