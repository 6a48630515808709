package api

// OutcomeCancelled is that of a key which has not paid, and never will. It is also the reason with which its payment is refused.
const OutcomeCancelled = "cancelled"

// States of a hold.
const (
	HoldOpen     = "open"
	HoldCaptured = "captured"
	HoldReleased = "released"
	HoldExpired  = "expired"
)
