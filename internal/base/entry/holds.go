package entry

// A hold moves no money, so its Amount is 0 and its Sum is what it reserves. It ends with a Void, or with a capture:
// a Payment that names the hold. Both repeat the hold's Sum and Until, so that their effect needs no look-up (R24).
// A Payment that names another entry and has neither is a refund.

// NoLimit is the memo of a Limit that lifts the limit. ExpiryMemo is that of the Void which ends a hold at its time.
const (
	NoLimit    = "none"
	ExpiryMemo = "Expired"
)

// LeavingMemo is that of the entries by which an outpost that leaves frees its holds and closes its accounts.
const LeavingMemo = "The outpost is leaving"

// ForwardingMemo is that of the Unfreeze with which format 5 begins to forward a frozen account's money.
const ForwardingMemo = "To forward its money"

// Reserves is what e adds to the money that is held in From. It is negative if e ends a hold.
func (e *Entry) Reserves() Amount {
	if e.Extras.Flags()&FlagTerms == 0 {
		return 0
	}
	return reserves(e.Kind, e.Extras.Fields().Sum)
}

func reserves(kind Kind, sum Amount) Amount {
	switch kind {
	case Hold:
		return sum
	case Payment, Void:
		return -sum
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
	if e.Kind != Payment || !e.Extras.hasShared() || e.Extras.Flags()&FlagTerms != 0 {
		return ID{}
	}
	return e.Extras.Fields().Other
}

// FirstReserves is Reserves for the first entry.
func (p Packed) FirstReserves() Amount {
	if p.FirstFlags()&FlagTerms == 0 {
		return 0
	}
	return p.firstReserves()
}

func (p Packed) firstReserves() Amount {
	h := p.First()
	x, _, _ := readExtra(p[CanonicalHeader:h.Size()])
	return reserves(h.Kind(), x.Sum)
}
