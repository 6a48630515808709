package replica

import "meridian.example/meridian/internal/ledger"

// takesDatedPayments reports whether every replica of every outpost is known to read them.
func (r *Replica) takesDatedPayments() bool {
	l := r.ledger.Load()
	return r.net.Format >= int(ledger.Format5) || l != nil && l.Summary().CommonFormat >= ledger.Format5
}
