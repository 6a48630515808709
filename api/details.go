package api

// What an outpost has of an entry's details.
const (
	DetailsPresent = "present"
	DetailsPending = "pending" // on their way to the payee's home
	DetailsLost    = "lost"    // they will never come
)

// HasDetails reports whether the payment has a UETR, an end-to-end id or remittance text.
func (p *Payment) HasDetails() bool {
	return p.GetUetr() != "" || p.GetEndToEndId() != "" || p.GetRemittance() != ""
}
