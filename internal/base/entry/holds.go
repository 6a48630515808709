package entry

// A hold moves no money, so its Amount is 0 and its Sum is what it reserves. It ends with a Void, or with a capture:
// a Payment that names the hold. Both repeat the hold's Sum and Until, so that their effect needs no look-up (R24).
// A Payment that names another entry and has no Sum is a refund.

// NoLimit is the memo of a Limit that lifts the limit. ExpiryMemo is that of the Void which ends a hold at its time.
const (
	NoLimit    = "none"
	ExpiryMemo = "Expired"
)

// Reserves is what e adds to the money that is held in From. It is negative if e ends a hold.
func (e *Entry) Reserves() Amount {
	switch {
	case !e.Extras.hasShared():
	case e.Kind == Hold:
		return e.Extras.Fields().Sum
	case e.Kind == Payment, e.Kind == Void:
		return -e.Extras.Fields().Sum
	}
	return 0
}

// EndedHold is the hold that e ends, or the zero ID.
func (e *Entry) EndedHold() ID {
	if e.Reserves() >= 0 {
		return ID{}
	}
	return e.Extras.Fields().Other
}

// RefundOf is the payment that e pays back, or the zero ID.
func (e *Entry) RefundOf() ID {
	if e.Kind != Payment || !e.Extras.hasShared() || e.Reserves() != 0 {
		return ID{}
	}
	return e.Extras.Fields().Other
}

// FirstSetsTerms reports whether the first entry places or ends a hold, or closes, renames or limits an account.
func (p Packed) FirstSetsTerms() bool {
	return p.First().Kind() >= Hold || p.First().Extended() && ExtraFlags(p[CanonicalHeader])&FlagTerms != 0
}
