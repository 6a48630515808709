package service

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// auditLog records what operators' tokens do.
type auditLog struct {
	*local
	uses uses
}

// useLogEvery keeps a console that polls from filling the log.
const useLogEvery = time.Minute

var processStart = time.Now()

// uses is the calls that each operator's token has been logged for, since the time that they were last forgotten.
type uses struct {
	since  atomic.Int64 // from processStart
	logged sync.Map
}

type use struct {
	token   token.ID
	pattern string
}

func (us *uses) first(u use) bool {
	now, since := time.Since(processStart), us.since.Load()
	if now-time.Duration(since) > useLogEvery && us.since.CompareAndSwap(since, int64(now)) {
		us.logged.Clear()
	}
	_, logged := us.logged.LoadOrStore(u, nil)
	return !logged
}

// onlyLooks reports whether calls to a pattern change nothing in the ledger, and show more than any token may see.
// Each change logs itself, with its outcome.
func onlyLooks(pattern string, a access) bool {
	switch pattern {
	case apiconnect.LedgerListTokensProcedure, apiconnect.LedgerPreviewContactsProcedure:
		return true
	case apiconnect.LedgerGetStatusProcedure, apiconnect.LedgerListConjunctionsProcedure, ConsoleSignedInPath:
		return false
	}
	return a.class.Reads()
}

// auditUse logs that an operator's token makes some call, about once a minute while it does.
func (s *auditLog) auditUse(who *caller, pattern string) {
	if who.Maintains() && s.uses.first(use{who.ID, pattern}) {
		s.log.Info("operator call", "call", path.Base(pattern), "token", who.ID.String())
	}
}

// auditPayments logs what an operator's token has paid, since no entry names its token.
func (s *auditLog) auditPayments(who *caller, procedure string, batch *ledger.Batch, parts []ledger.Receipt, err error) {
	if !who.Operates() {
		return
	}
	if who.Direct { // it can't leak, and benchmarks pay with one
		s.auditUse(who, procedure)
		return
	}
	call := []any{"call", path.Base(procedure), "token", who.ID.String(), "rows", len(batch.Requests)}
	switch {
	case err == nil:
		s.log.Info("operator call", append(call, "paid", s.paidIDs(parts))...)
	case errors.Is(err, replica.ErrUnknown):
		payers := map[string]bool{}
		for i := range batch.Requests {
			if from := batch.Requests[i].From; !from.None() {
				payers[s.net().FormatAccount(from)] = true
			}
		}
		s.log.Info("operator call", append(call, "error", err, "may_have_paid_from", strings.Join(slices.Sorted(maps.Keys(payers)), " "))...)
	}
}

// paidIDs lists the entries that a batch has made, with a run of them as "first..last".
func (s *auditLog) paidIDs(parts []ledger.Receipt) string {
	var runs [][2]entry.ID
	for _, part := range parts {
		for _, a := range part.Answers {
			switch id, last := a.ID(s.home), len(runs)-1; {
			case a.Outcome != ledger.Accepted || a.Replayed:
			case last >= 0 && runs[last][1].Number+1 == id.Number:
				runs[last][1] = id
			default:
				runs = append(runs, [2]entry.ID{id, id})
			}
		}
	}
	return strings.Join(each(runs, func(run *[2]entry.ID) string {
		if run[0] == run[1] {
			return s.net().FormatID(run[0])
		}
		return s.net().FormatID(run[0]) + ".." + s.net().FormatID(run[1])
	}), " ")
}

// audit logs an operator's work with the token that did it.
func (s *auditLog) audit(who *caller, procedure string, request any, result ...any) {
	s.log.Info("operator call", append([]any{"call", path.Base(procedure), "token", who.ID.String(), "request", fmt.Sprint(request)}, result...)...)
}

// auditOpenings logs the entries that a token has made, since no entry names its token.
func (s *auditLog) auditOpenings(who *caller, batch *ledger.Batch, parts []ledger.Receipt, err error) {
	s.log.Info("operator call", "call", "OpenAccounts", "token", who.ID.String(), "rows", len(batch.Requests), "made", s.paidIDs(parts), "error", err)
}
