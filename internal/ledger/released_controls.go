package ledger

import "time"

// checkControl fails if an encoded control has a field that a released format lacks. The release of
// version 1 would pass over such a field, and that of version 2 would exit.
func checkControl(f Format, body []byte) error {
	switch f {
	case Format1:
		return decodeStrictly(body, new(format1Control))
	case Format2:
		return decodeStrictly(body, new(format2Control))
	}
	return nil
}

// These types have all the fields that a control of their version may have. They must never change.
type (
	format1Control struct {
		By, RevokeToken, CancelPlan uint64
		AcceptClock                 bool
		Lead                        time.Duration
		IssueToken                  struct{ ID, Role, Account, ReadOnly, Label, Issued, Expires, Revoked any }
		Plan                        struct{ ID, Start, End, PromiseAt, Until, Promised any }
		Fork                        struct{ Why, Own, PeerHolds any }
		Restore                     struct{ Era, Revoke any }
		Era                         struct{ Stream, ID, Phase, Limit, Heard, Cleared, Earlier any }
	}
	format2Control struct {
		By, RevokeToken, CancelPlan, AcceptClock, Lead, LoadContacts, AdoptContacts, Era any

		IssueToken struct{ ID, Role, Account, ReadOnly, Label, Issued, Expires, Revoked, Burst, PerSecond any }
		Plan       struct{ ID, Start, End, PromiseAt, Until, Promised any }
		Fork       struct{ Why, Own, PeerHolds, Lineage, Suspects any }
		Restore    struct{ Life, Rank, KeepTokens, Revoke, Era any }
		Move       struct{ Lineage, Promise, Accept, Learn, Superseded, Missed, Trust, Doubt, Forget, Shared, Rank any }
	}
)
