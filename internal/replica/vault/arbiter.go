package vault

import (
	"cmp"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// undecidedFor is how long the vault must have been unfit to decide for that to be reported. A move's two commands take less.
const undecidedFor = 5 * time.Second

// arbiter puts a replica's takeovers and starts to the vault (takeovers.go). At the leader it keeps the vault fit to decide them:
// it names the decider (decider.go), tries the store's conditional writes, and reads the register back.
type arbiter struct {
	*job
	guard *guard
	// calls watches its own calls, so that a long upload doesn't make the vault seem silent.
	calls *watchedStore
	// undecided is why the vault is unfit, in an outpost that needs it to decide.
	undecided atomic.Pointer[trouble]

	// checkAt is when the register is next read back, and flaw is what was wrong the last time.
	checkAt time.Duration
	flaw    error
}

func newArbiter(s *site, g *guard) *arbiter {
	a := &arbiter{guard: g, calls: &watchedStore{Store: s.Store, now: s.Runtime.Now}}
	a.job = s.newJob("takeovers", a.step)
	return a
}

func (a *arbiter) open() (*Vault, error) { return openAs(a.calls, a.Owner, KindVault) }

func (a *arbiter) step() {
	v, making := a.Replica.View(), textOf(&a.making) // first, so that it is the vault that has been verified
	if verified := a.verified.Load(); verified == nil || *verified != v.Lineage || !v.Leading || !v.shipping() {
		a.checkAt, a.flaw = 0, nil
		a.undecided.Store(nil)
		a.rest(shipEvery)
		return
	}
	next, awaited := nextDecider(&v, a.identify(making), a.Replica.Reports())
	why := a.flaw
	if awaited != 0 {
		why = halfMoved(awaited)
	}
	if now := a.Runtime.Now(); why == nil || !a.splits(&v) {
		a.undecided.Store(nil)
	} else {
		a.undecided.Store(&trouble{why.Error(), cmp.Or(a.undecided.Load(), &trouble{since: now}).since})
	}
	switch {
	case next != nil:
		a.commit(shipping.Command{Decide: next})
	case a.Runtime.Now() >= a.checkAt:
		a.check(&v)
	default:
		a.rest(shipEvery)
	}
}

// splits reports whether the outpost needs its vault for a takeover, or for the start of a building.
func (a *arbiter) splits(v *View) bool {
	return (v.Members.Count() == 2 || v.Members.Count() == 4) && len(a.Buildings()) > 0
}

// check reads the register's newest state back. If that is damaged or lacks something, it writes the next.
func (a *arbiter) check(v *View) {
	vault, err := a.open()
	if err == nil && a.splits(v) {
		err = vault.ProveCreate()
	}
	var r *register
	if err == nil {
		r, err = vault.findRegister(v.Lineage)
	}
	if err != nil {
		a.checked(err)
		return
	}
	whole, err := vault.inspectRegister(r)
	lost := damaged(err)
	if lost {
		err = vault.salvageRegister(r)
	}
	if news, _ := restateIn(new(r.Register), v); err != nil || whole && !news {
		a.checked(err)
		return
	}
	// The barrier comes after the read. A majority then shows that no claim in a state that is lost has taken effect,
	// and knows every placement that had begun. A claim that is written meanwhile takes the serial number first.
	a.Replica.Barrier(a.then(func() {
		if now := a.Replica.View(); now.Leading && now.Term == v.Term && now.Lineage == v.Lineage {
			a.checked(a.mend(vault, r, lost, &now))
		} else {
			a.rest(shipEvery)
		}
	}))
}

func (a *arbiter) mend(vault *Vault, r *register, lost bool, v *View) error {
	if lost {
		a.Log.Error("the vault has lost its newest record of takeovers, which is written again from what the outpost knows")
		if r.Claims.BeginWith(v.Takeovers) { // the record that is lost may have voided a later claim
			r.Claims = v.Takeovers
		}
		for slot, placement := range v.Placements {
			r.Starts[slot] = max(r.Starts[slot], placement)
		}
	}
	_, err := restateIn(&r.Register, v)
	if err == nil {
		err = vault.writeAfter(*r)
	}
	if errors.Is(err, takeover.ErrRefused) {
		a.guard.haltForRival(err)
	}
	return err
}

// checked ends a check.
func (a *arbiter) checked(err error) {
	if a.flaw, a.checkAt = err, a.Runtime.Now()+a.Options.Round; err != nil {
		a.checkAt = a.Runtime.Now() + retryEvery
	}
	if errors.Is(err, os.ErrExist) { // another has written meanwhile
		a.flaw = nil
	}
	a.rest(0)
}

// report is Report.Undecided.
func (a *arbiter) report(now time.Duration) string {
	if t := a.undecided.Load(); t != nil && now >= t.since+undecidedFor {
		return "if a building were lost or rebooted, the vault might not let the outpost go on: " + t.text
	}
	return ""
}
