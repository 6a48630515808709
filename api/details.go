package api

// What an outpost has of an entry's details.
const (
	DetailsPresent   = "present"
	DetailsPending   = "pending"   // on their way to the payee's home
	DetailsLost      = "lost"      // they will never come
	DetailsElsewhere = "elsewhere" // the answering outpost is neither the payer's home nor the payee's
)

// LacksDetails reports whether the entry has details that the answering outpost can't show.
func (e *Entry) LacksDetails() bool { return e.GetDetails() != "" && e.GetDetails() != DetailsPresent }

// ReasonInvalidDetails means that a UETR is malformed, or an end-to-end id or remittance text is too long or not text.
const ReasonInvalidDetails = "invalid_details"
