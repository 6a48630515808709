package check

import "slices"

const reasonPayerChanged = "payer_changed"

// settleReference checks the attempts at one reference of a sheet's run. An outpost pays it to a payee once,
// and says that it has been paid only if it has.
func (c *Checker) settleReference(attempts []Attempt) {
	for _, t := range attempts {
		paidHere := func(other Attempt) bool { return other.Accepted() && other.From.Home() == t.From.Home() }
		paidAgain := func(other Attempt) bool { return paidHere(other) && other.To == t.To && other.Number > t.Number }
		switch {
		case t.Accepted() && slices.ContainsFunc(attempts, paidAgain):
			c.Fail(RuleRetry, "the reference %s was paid as a %s, and then again", t.Reference, c.describe(t.Fields))
		case t.Reason == reasonPayerChanged && !slices.ContainsFunc(attempts, paidHere):
			c.Fail(RuleRetry, "the reference %s was said to be paid, but no request for it was accepted", t.Reference)
		}
	}
}
