package service

import (
	"fmt"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

var outcomes = [...]string{ledger.Accepted: api.OutcomeAccepted, ledger.Refused: api.OutcomeRefused, ledger.Invalid: api.OutcomeInvalid}

// answers converts a receipt, in three allocations however many rows it has.
func (s *payments) answers(receipt ledger.Receipt) []*api.Answer {
	idDigits := 12
	if len(receipt.Closings) > 0 {
		idDigits += 17 // for the incarnation
	}
	n := len(receipt.Answers)
	slab, answers := make([]api.Answer, n), make([]*api.Answer, n)
	var ids strings.Builder
	ids.Grow(n * (len(s.net().Name(s.home)) + idDigits))
	var id [72]byte
	cleared := stamp(receipt.Cleared)
	var counts [len(outcomes)]int
	for i, a := range receipt.Answers {
		out := &slab[i]
		out.Outcome, out.Replayed, out.FinalPosition = outcomes[a.Outcome], a.Replayed, uint64(receipt.FinalPosition)
		if out.ClearedThrough = cleared; a.Outcome == ledger.Accepted {
			start := ids.Len()
			ids.Write(s.net().AppendID(id[:0], a.ID(s.home)))
			out.Id = ids.String()[start:]
			if !a.Account.None() {
				out.Account = s.net().FormatAccount(a.Account)
			}
		} else {
			s.explainAnswer(out, a, &receipt)
		}
		answers[i] = out
		counts[a.Outcome]++
	}
	for outcome, count := range counts {
		if count > 0 {
			s.metrics.answers[outcome].Add(float64(count))
		}
	}
	return answers
}

// explainAnswer says why a request was not accepted. It takes a possible duplicate's matches off the receipt.
func (s *payments) explainAnswer(out *api.Answer, a ledger.Answer, receipt *ledger.Receipt) {
	const reused = "the key was used before with other fields, so nothing was done; "
	switch out.Reason = a.Reason.String(); {
	case a.Reason == ledger.PossibleDuplicate && a.Number == 0:
		out.Matches, receipt.Matches = new(api.Matches), receipt.Matches[1:]
		out.Message = "the outpost was restored from its last disk, which had refused this request, but the other replicas may have answered otherwise. " +
			"It is not paid now, and nothing was done. To have it decided afresh, send it again with allow_duplicate"
	case a.Reason == ledger.PossibleDuplicate && len(receipt.Matches[0].Newest) == 0:
		out.Matches, receipt.Matches = new(api.Matches), receipt.Matches[1:]
		out.Message = "a restore has lost the keys of many openings like this one, and this bank's may be among them, so nothing was done. " +
			"Look in the list of its accounts. If this one is new, send it again with allow_duplicate"
	case a.Reason == ledger.PossibleDuplicate:
		out.DuplicateOf, out.Matches = s.matches(receipt.Matches[0])
		out.Message = out.Matches.Describe() + ". Whether this request is among them is not known, so nothing was done. If it is new, send it again with allow_duplicate"
		receipt.Matches = receipt.Matches[1:]
	case a.Reason == request.PayeeClosed && !a.Account.None():
		out.ForwardTo = s.net().FormatAccount(a.Account)
		out.Message = advice[a.Reason] + ", and its money went to " + out.ForwardTo
	case a.Reason != ledger.KeyReused:
		out.Message = advice[a.Reason]
	case a.Number != 0:
		out.FirstAnswer = &api.FirstAnswer{Outcome: api.OutcomeAccepted, Id: s.net().FormatID(a.ID(s.home))}
		out.Message = fmt.Sprintf(reused+"its first request was accepted as %s, and a new key would carry this one out as well", out.FirstAnswer.Id)
	case a.FirstRefusal != 0:
		out.FirstAnswer = &api.FirstAnswer{Outcome: api.OutcomeRefused, Reason: a.FirstRefusal.String()}
		out.Message = fmt.Sprintf(reused+"its first request was refused with %s and moved no money, so send this one with a new key", a.FirstRefusal)
	default:
		out.Message = reused + "its first request may have been accepted, so look in the account's statement before you use a new key"
	}
}

// matches converts the matches of a possible duplicate, and gives the newest one's id too. Both are zero if there are none.
func (s *wording) matches(m ledger.Matches) (newest string, _ *api.Matches) {
	if len(m.Newest) == 0 {
		return "", nil
	}
	listed := each(m.Newest, func(e *ledger.Match) *api.Matches_Match {
		return &api.Matches_Match{Id: s.net().FormatID(e.ID), AcceptedAt: stamp(e.AcceptedAt)}
	})
	return listed[0].Id, &api.Matches{Count: uint32(m.Count), Newest: listed}
}
