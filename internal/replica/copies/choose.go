package copies

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// Choice is what a restore starts from.
type Choice struct {
	*Copy
	// Committed is the last index of the copy's log that any copy knows to be committed.
	Committed uint64
	// Standing is for the restore to record, so that it can be compared with a copy that turns up while it waits.
	Standing *ledger.Standing
	// Earlier names the copies from before a restore that has been agreed. What only they have can't be kept.
	Earlier []string
	// Lacking names the cold files of which no copy has some part. Only Set.Choose finds those.
	Lacking []string
}

// Conflict is the error of a choice that would go on without something that a copy has.
type Conflict struct {
	// Sides names two sets of copies. The operator must discard one of them.
	Sides [2][]string
	// Why completes a sentence whose subject is the first side. It has a %s for the second.
	Why string
	// Uncounted lists the copies whose Held would tell whether there is a conflict at all.
	Uncounted []*Copy
}

func (c *Conflict) Error() string {
	return c.Sides[0][0] + " " + fmt.Sprintf(c.Why, strings.Join(c.Sides[1], " or "))
}

const (
	forked   = "has committed other requests than %s, so they are the two sides of a fork"
	branched = "has been through other restores than %s"
	halted   = "is from an outpost that had halted, so what it has beyond %s may be one side of a fork"
	unplaced = "is in the middle of a restore by an earlier release, and can't be compared with %s"
	gathered = "is in the middle of a restore, and has entries from other outposts that are not in %s; those come back only from outposts that still have their disks"
)

// life is the copies that share one log, and the best of them.
type life struct {
	copies    []*Copy
	best      *Copy
	committed uint64
}

func (l *life) names() (names []string) {
	for _, c := range l.copies {
		if !slices.Contains(names, c.Name) {
			names = append(names, c.Name)
		}
	}
	return names
}

// Choose picks the copy that has all that any of them shows to have been committed, or else gives a *Conflict.
// Of copies that are equal it takes the first. There must be at least one.
func Choose(all []*Copy) (Choice, error) {
	var lives []*life
	for _, c := range all {
		i := slices.IndexFunc(lives, func(l *life) bool { return l.copies[0].Own.Life == c.Own.Life })
		if i < 0 {
			i, lives = len(lives), append(lives, &life{})
		}
		lives[i].copies = append(lives[i].copies, c)
	}
	// A fork within a life matters only if that life is chosen, so each is first ranked by its furthest copy.
	var winner *life
	for _, l := range lives {
		l.best = furthest(l.copies)
		if winner == nil || l.beats(winner) {
			winner = l
		}
	}
	if err := winner.settle(); err != nil {
		return Choice{}, err
	}
	choice := Choice{Copy: winner.best, Committed: winner.committed, Standing: winner.best.standing()}
	for _, l := range lives {
		if l == winner {
			continue
		}
		if err := winner.checkCovers(l); err != nil {
			return Choice{}, err
		}
		if s := l.best.standing(); !l.best.Waiting && len(s.Closings) < len(choice.Standing.Closings) {
			choice.Earlier = append(choice.Earlier, l.names()...)
		}
	}
	return choice, nil
}

// furthest goes by the highest last term, and then by length. A deposed leader's log can be the longest, and lack what its successor committed.
func furthest(copies []*Copy) *Copy {
	best := copies[0]
	for _, c := range copies {
		if best.Last().Less(c.Last()) {
			best = c
		}
	}
	return best
}

// settle chooses within a life.
func (l *life) settle() error {
	kept, err := withoutEmptyForks(l.copies)
	if err != nil {
		return err
	}
	// The copy with the highest commit is always among these.
	whole := slices.DeleteFunc(slices.Clone(kept), func(c *Copy) bool {
		return slices.ContainsFunc(kept, func(other *Copy) bool { return !c.extends(other) })
	})
	l.best = furthest(whole)
	for _, c := range kept {
		l.committed = max(l.committed, c.Commit)
		if l.best.Halted && !c.Halted {
			return conflict(l.copies, halted, func(c *Copy) bool { return c.Halted }, func(c *Copy) bool { return !c.Halted })
		}
	}
	return nil
}

// withoutEmptyForks fails if two copies have committed different requests. Old disks that were caught before
// they served have committed only their own upkeep since they parted from the others, and are left out.
func withoutEmptyForks(copies []*Copy) ([]*Copy, error) {
	for i, a := range copies {
		for j, b := range copies[:i] {
			at, differ := parting(a, b)
			if !differ || at > min(a.Commit, b.Commit) {
				continue
			}
			empty := i
			switch inA, inB := a.requestedFrom(at), b.requestedFrom(at); {
			case inA && inB:
				return nil, conflict(copies, forked, func(c *Copy) bool { return c == b || forks(c, a) }, func(c *Copy) bool { return c == a || forks(c, b) })
			case inA, !inB && b.Halted:
				empty = j
			}
			return withoutEmptyForks(slices.Delete(slices.Clone(copies), empty, empty+1))
		}
	}
	return copies, nil
}

func forks(a, b *Copy) bool {
	at, differ := parting(a, b)
	return differ && at <= min(a.Commit, b.Commit)
}

func conflict(copies []*Copy, why string, sides ...func(*Copy) bool) *Conflict {
	c := &Conflict{Why: why}
	for i, on := range sides {
		c.Sides[i] = (&life{copies: slices.DeleteFunc(slices.Clone(copies), func(c *Copy) bool { return !on(c) })}).names()
	}
	return c
}

// beats orders lives. One whose closing may have been decided beats its ancestors, whatever their indexes.
// One that still waits stands where the copy did that it began with.
func (l *life) beats(other *life) bool {
	a, b := l.best.standing(), other.best.standing()
	if a == nil || b == nil {
		return b == nil && a != nil
	}
	shared := sharedClosings(a, b)
	endA, endB := raftlog.Point{Term: a.Term, Index: a.Index}, raftlog.Point{Term: b.Term, Index: b.Index}
	switch {
	case shared < min(len(a.Closings), len(b.Closings)): // only one closing can have been decided in that place
		if tentativeAt(a, shared) != tentativeAt(b, shared) {
			return tentativeAt(b, shared)
		}
		return a.Rank > b.Rank
	case len(a.Closings) != len(b.Closings):
		return len(a.Closings) > len(b.Closings)
	case a.Life != b.Life:
		return a.Rank > b.Rank
	case endA != endB:
		return endB.Less(endA)
	}
	return l.best.Own.Rank > other.best.Own.Rank
}

func sharedClosings(a, b *ledger.Standing) (n int) {
	for n < min(len(a.Closings), len(b.Closings)) && a.Closings[n] == b.Closings[n] {
		n++
	}
	return n
}

func tentativeAt(s *ledger.Standing, i int) bool { return s.Tentative && i == len(s.Closings)-1 }

// lacksAFork reports whether another copy of the same life has committed requests after it parted from the one that is kept. Either may be nil.
func lacksAFork(kept, other *Copy) bool {
	if kept == nil || other == nil || !forks(kept, other) {
		return false
	}
	at, _ := parting(kept, other)
	return other.requestedFrom(at)
}

// checkCovers fails if a life that l beats has something that l lacks, and that could still be kept.
func (l *life) checkCovers(loser *life) error {
	refuse := func(why string) *Conflict { return &Conflict{Sides: [2][]string{loser.names(), l.names()}, Why: why} }
	best, lost := l.best, loser.best
	// An outpost that has served since has been through a closing, in which its peers gave it all that they had.
	if lost.Waiting && !best.Waiting && !best.Own.Tentative && best.Own.Rank > lost.Own.Rank {
		return nil
	}
	a, b := best.standing(), lost.standing()
	if b == nil {
		return refuse(unplaced)
	}
	if n := sharedClosings(a, b); n < min(len(a.Closings), len(b.Closings)) && !tentativeAt(a, n) && !tentativeAt(b, n) {
		return refuse(branched)
	}
	if a.Life == b.Life && lacksAFork(best.beforeRestore(), lost.beforeRestore()) {
		return refuse(forked)
	}
	if !lost.Waiting {
		return nil
	}
	c := refuse(gathered)
	if c.Uncounted = slices.DeleteFunc([]*Copy{lost, best}, func(c *Copy) bool { return c.Held != nil }); len(c.Uncounted) > 0 {
		return c
	}
	for stream, count := range lost.Held {
		if stream >= len(best.Held) || count > best.Held[stream] {
			return c
		}
	}
	return nil
}
