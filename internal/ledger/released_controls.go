package ledger

// checkControl fails if a control of an earlier format has a field that only format 5 knows.
// Replicas of the previous release may still be applying the log, and would exit at such a field.
func checkControl(f Format, body []byte) error {
	if f >= Format5 {
		return nil
	}
	return decodeStrictly(body, new(format4Control))
}

// format4Control has all the fields that a control of formats 1 to 4 may have. It must never change.
type format4Control struct {
	By, ByLife, RevokeToken, CancelPlan, Lead, LoadContacts, AdoptContacts, AcceptClock, Accepted, Era any

	Call        struct{ Key, Fields any }
	IssueToken  struct{ ID, Role, Account, ReadOnly, Label, Issued, Expires, Revoked, Burst, PerSecond any }
	Plan        struct{ ID, Start, End, PromiseAt, Until, Promised any }
	Fork        struct{ Why, Own, PeerHolds, Lineage, Suspects any }
	Revocations struct{ Outpost, Life, Count, Sum any }
	Restore     struct{ Life, Rank, KeepTokens, Revoke, Operator, Era any }
	Move        struct{ Lineage, Promise, Accept, Learn, Covers, Tail, Superseded, Missed, Trust, Doubt, Forget, Shared, Rank any }
}
