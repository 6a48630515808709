package check

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// checkKnownPayees requires that a life which has paid an account never calls it unknown afterwards, unless a restore has lost its opening.
func (lr *lossReview) checkKnownPayees(l *Life) {
	firstPaid := map[entry.Account]int64{}
	for _, p := range l.replies {
		if at, paid := firstPaid[p.to.To]; p.to.Kind == entry.Payment && p.kept && !p.Invalid && !p.Replayed && (!paid || p.Returned < at) {
			firstPaid[p.to.To] = p.Returned
		}
	}
	for _, p := range l.replies {
		payee := p.to.To
		if at, paid := firstPaid[payee]; p.Reason == reasonUnknownPayee && !p.Replayed && paid && at < p.Called && !lr.mayHaveLostOpening(payee) {
			lr.checker.Fail(RuleAuthority, "key %s was refused as unknown_payee, though %s had been paid and was never lost", p.to.key, lr.checker.network.FormatAccount(payee))
		}
	}
}

func (lr *lossReview) mayHaveLostOpening(account entry.Account) bool {
	return slices.ContainsFunc(lr.suspects, func(s suspect) bool {
		return s.Kind == entry.Open && s.by.home == account.Home() && (s.id.Number == 0 || s.opened(account))
	})
}
