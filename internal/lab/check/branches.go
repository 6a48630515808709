package check

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Branch is the IDs of a sequence of closings, oldest first. There is more than one only after every outpost was lost.
type Branch []uint64

func (b Branch) extends(prefix Branch) bool {
	return len(b) >= len(prefix) && slices.Equal(b[:len(prefix)], prefix)
}

// checkOverruling requires that no outpost outlasted a life whose restore was undone.
func (lr *lossReview) checkOverruling(l *Life) {
	for home, lives := range lr.lives {
		if last := lives[len(lives)-1]; l.overruled && !last.retired && lr.tookPart(last, l) {
			lr.checker.Fail(RuleLoss, "a restore of %s was undone, though %s survived", lr.checker.network.Name(l.home), lr.checker.network.Name(entry.Outpost(home)))
		}
	}
}

// tookPart reports whether peer must know of the restore that opened l. One that began during that
// restore may have replaced a life that had already accepted it, so that takes evidence.
func (lr *lossReview) tookPart(peer, l *Life) bool {
	began := lr.began(peer)
	return began <= lr.began(l) || peer.served < l.served || began < l.served && peer.knew[l.openedBy]
}

// began is when the life before l ended, or 0.
func (r *Restores) began(l *Life) int64 {
	if l.index == 0 {
		return 0
	}
	return r.lives[l.home][l.index-1].ended
}

// checkBranch requires that no life gave up a closing that its backup knew of.
func (lr *lossReview) checkBranch(l *Life) {
	if l.opened && !l.branch.extends(l.backup.Branch) {
		lr.checker.Fail(RuleLoss, "%s gave up the restores in its backup", lr.checker.network.Name(l.home))
	}
}

// Opened records the closing which opened the life, and those that came before it.
func (l *Life) Opened(after Branch, by uint64) { l.branch, l.openedBy, l.opened = after, by, true }

// Knew records closings that the life had accepted or learned.
func (l *Life) Knew(closings ...uint64) {
	for _, id := range closings {
		l.knew[id] = true
	}
}

// Overruled records that the final history does not descend from the restore that opened the life.
// That takes the loss of every outpost, and then backups that all lack it, or an operator who chooses another branch.
func (l *Life) Overruled() { l.overruled = true }

// Retired records that an outpost has left the network. Its links are closed, so it can remind nobody of a restore.
func (r *Restores) Retired(home entry.Outpost) { r.lives[home][len(r.lives[home])-1].retired = true }
