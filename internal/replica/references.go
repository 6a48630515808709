package replica

import "meridian.example/meridian/internal/replica/raftgroup"

// IndexReferences does a little work on the index of payments' references, and reports whether more may wait.
// One goroutine at a time may call it. While this replica's own disk is low, it leaves the space to payments.
func (r *Replica) IndexReferences() (more bool, _ error) {
	l := r.ledger.Load()
	if l == nil || r.LogPaused() || r.space.ofReplica(r.slot) != raftgroup.SpaceEnough {
		return false, nil
	}
	return l.IndexReferences()
}
