package check

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Closing is one restore that the whole network agreed on.
type Closing struct {
	// Seen is when the run first saw it decided, which also tells it from all others.
	Seen int64
	// Misdated means that the run had set some clock wrong while it was being decided.
	Misdated bool
}

// Branch is a sequence of closings, oldest first. There is more than one only after every outpost was lost.
type Branch []Closing

func (b Branch) extends(prefix Branch) bool {
	return len(b) >= len(prefix) && slices.Equal(b[:len(prefix)], prefix)
}

func (b Branch) newest() int64 {
	if len(b) == 0 {
		return 0
	}
	return b[len(b)-1].Seen
}

// checkOverruling requires that no outpost outlasted a life whose restore was undone.
func (lr *lossReview) checkOverruling(l *Life) {
	for home, lives := range lr.lives {
		if l.overruled && (len(lives) == 1 || lives[len(lives)-2].ended < l.served) {
			lr.checker.Fail(RuleLoss, "a restore of %s was undone, though %s survived", lr.checker.network.Name(l.home), lr.checker.network.Name(entry.Outpost(home)))
		}
	}
}

// checkBranch requires that a life gave up its backup's branch only for a newer one.
func (lr *lossReview) checkBranch(l *Life) {
	had := l.backup.Branch
	if !l.opened || l.branch.extends(had) || lr.lostDuringRecovery(l) {
		return
	}
	name := lr.checker.network.Name(l.home)
	if had.extends(l.branch) {
		lr.checker.Fail(RuleLoss, "%s gave up the restores in its backup, though no other contradicted them", name)
		return
	}
	if lost, won := had[len(had)-1], l.branch[len(l.branch)-1]; won.Seen < lost.Seen && !won.Misdated && !lost.Misdated {
		lr.checker.Fail(RuleLoss, "%s gave up the restores in its backup for older ones", name)
	}
}

// lostDuringRecovery reports whether an outpost was lost while l recovered. It may have
// been the only one with the newer branch that l gave way to.
func (lr *lossReview) lostDuringRecovery(l *Life) bool {
	began := lr.lives[l.home][l.index-1].ended
	for _, lives := range lr.lives {
		for _, other := range lives {
			if began < other.ended && other.ended < l.served && other.knew > l.backup.Branch.newest() {
				return true
			}
		}
	}
	return false
}

// Knows records a branch that the life has had, even if only while it recovered.
func (l *Life) Knows(b Branch) { l.knew = max(l.knew, b.newest()) }

// Opened records the closings that came before the one which opened the life.
func (l *Life) Opened(after Branch) { l.branch, l.opened = after, true }

// Overruled records that the final history does not descend from the restore that opened the life.
// That takes the loss of every outpost, and then backups that all lack it or one with a newer branch.
func (l *Life) Overruled() { l.overruled = true }
