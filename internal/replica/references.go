package replica

// IndexReferences does a little work on the index of payments' references, and reports whether more may wait.
// One goroutine at a time may call it. It leaves a disk that is low on space to payments.
func (r *Replica) IndexReferences() (more bool, _ error) {
	l := r.ledger.Load()
	if l == nil || r.LogPaused() || r.space.Spare() == 0 {
		return false, nil
	}
	return l.IndexReferences()
}
