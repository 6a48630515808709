package api

// When an outpost lets its accounts spend what other outposts pay them.
const (
	CreditFinal     = "final"
	CreditOnArrival = "on-arrival"
)
