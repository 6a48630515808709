package entry

// A request to pay is an Ask, which moves no money (R32). The payer's home answers it once, with a Decline or with a Payment
// of its Sum. Both name the request and repeat its Until. Neither has a Sum, which tells such a payment from a capture.

// RequestOf is the request to pay that e pays or declines, or the zero ID.
func (e *Entry) RequestOf() ID {
	if e.Kind != Payment && e.Kind != Decline || e.Extras.Flags()&FlagTerms == 0 || e.Reserves() != 0 {
		return ID{}
	}
	return e.Extras.Fields().Other
}

// FirstIsOfRequest reports whether the first entry is a request to pay, or the answer to one.
func (p Packed) FirstIsOfRequest() bool {
	kind := p.First().Kind()
	return kind == Ask || kind == Decline || kind == Payment && p.FirstFlags()&FlagTerms != 0 && p.firstReserves() == 0
}
