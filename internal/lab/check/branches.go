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

// checkOverruling requires that no outpost outlasted a life whose restore was undone. A life that
// began during that restore, and had not served by its end, may have replaced one that had already accepted it.
func (lr *lossReview) checkOverruling(l *Life) {
	for home, lives := range lr.lives {
		last := lives[len(lives)-1]
		if l.overruled && (last.index == 0 || last.served < l.served || l.index > 0 && lives[last.index-1].ended < lr.lives[l.home][l.index-1].ended) {
			lr.checker.Fail(RuleLoss, "a restore of %s was undone, though %s survived", lr.checker.network.Name(l.home), lr.checker.network.Name(entry.Outpost(home)))
		}
	}
}

// checkBranch requires that no life gave up a closing that its backup knew of.
func (lr *lossReview) checkBranch(l *Life) {
	if l.opened && !l.branch.extends(l.backup.Branch) {
		lr.checker.Fail(RuleLoss, "%s gave up the restores in its backup", lr.checker.network.Name(l.home))
	}
}

// Opened records the closings that came before the one which opened the life.
func (l *Life) Opened(after Branch) { l.branch, l.opened = after, true }

// Overruled records that the final history does not descend from the restore that opened the life.
// That takes the loss of every outpost, and then backups that all lack it, or an operator who chooses another branch.
func (l *Life) Overruled() { l.overruled = true }
