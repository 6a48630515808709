package paying

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
)

// A refusal is recorded under its key for good. So a new request whose right answer can't be known yet is not refused.
// It is put off, with an answer that leaves its key unused.

// putOff gives such a request that answer, unless it has one already.
func (ba *Applier) putOff(r *request.Logged, a *request.Answer) {
	if a.Outcome != 0 {
		return
	}
	if doubt := ba.doubt(r); doubt != 0 {
		a.Outcome, a.Reason = request.Invalid, doubt
	}
}

// doubt gives the reason, if there is one, why a new request can't be decided yet.
func (ba *Applier) doubt(r *request.Logged) request.Reason {
	switch {
	case ba.Own.InDoubt && ba.readsClock(r):
		return request.ClockInDoubt
	case ba.Recovery.Closing.HasPromised() && ba.awaitsPayee(r):
		return request.PayeeInDoubt
	}
	return 0
}

// readsClock reports whether a clock that is behind would get a request wrong. A wait would end early, when the clock catches up.
// Such a clock can't tell whether a captured hold or a request to pay has expired either.
func (ba *Applier) readsClock(r *request.Logged) bool {
	return (r.Release.IsWait() || r.Kind == request.Capture || r.Kind == request.Honour) && ba.Format.Get() >= formats.V6
}

// awaitsPayee reports whether the closing under way decides if a request's payee exists. That closing may
// drop an opening that is not final here, and may keep one that has yet to arrive.
func (ba *Applier) awaitsPayee(r *request.Logged) bool {
	switch r.Kind {
	case entry.Payment, entry.Hold, entry.Close, request.Capture, request.Refund, request.Return, entry.Ask, request.Honour:
	default:
		return false
	}
	if ba.Format.Get() < formats.V7 || !ba.Recovery.Restoring(r.To.Home()) {
		return false
	}
	payee := ba.Accounts.Known(r.To)
	return payee == nil || ba.Recovery.MayCut(r.To.Home(), payee.Opened, ba.Streams.Tip.Stamp)
}
