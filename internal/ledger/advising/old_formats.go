package advising

// This file only replays logs of earlier formats, or raises their state.

// CountAgain starts the final credits afresh. No advice may be in force.
func (ad *Adviser) CountAgain() {
	ad.Accounts.ForgetCredits()
	ad.Recount = NewRecount(ad.Streams.Tip.Point)
}
