package copies

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// copyOf makes a copy from a picture of its log, such as "1.ab 2.c|d". A digit sets the term, a letter is a request
// and a dot is a step. The snapshot covers all before a ">", and nothing after a "|" is known to be committed.
// A star marks the log for the vault, and a "!" is one that the vault is known to have.
// The clock advances by one with each entry, and by a thousand with a "+".
func copyOf(name, picture string) *Copy {
	c, m, tail := Genesis(name), Mark{}, false
	for _, r := range picture {
		switch {
		case r == ' ':
		case r == '|':
			tail = true
		case r == '+':
			m.Reading += 1000
		case r == '>':
			c.Unconfirmed, c.Shipped = c.Shipped, nil
			c.Base, c.Log = c.Last().Index, []Mark{{Term: m.Term, Reading: m.Reading}}
		case '1' <= r && r <= '9':
			m.Term = uint64(r - '0')
		default:
			m.Sum, m.Requested, m.Reading = uint64(r), unicode.IsLetter(r), m.Reading+1
			if c.Log = append(c.Log, m); !tail {
				c.Commit = c.Last().Index
			}
			if r == '*' || r == '!' {
				c.Shipped = append(c.Shipped, c.Last().Index)
			}
			if r == '!' {
				c.Confirmed = c.Last().Index
			}
		}
	}
	return c
}

// openedBy makes c a copy of the life that the last of those closings opened.
func (c *Copy) openedBy(life entry.Incarnation, closings ...uint64) *Copy {
	c.Own = ledger.Standing{Life: life, Rank: uint64(life), Closings: closings}
	return c
}

// accepted makes the closing that opens c's life one that may not have been decided.
func (c *Copy) accepted() *Copy {
	c.Own.Tentative = true
	return c
}

// waitingSince makes c a copy of a life that began with source, and has accepted no closing.
func (c *Copy) waitingSince(life entry.Incarnation, source *Copy) *Copy {
	c.Own, c.Waiting, c.From = ledger.Standing{Life: life, Rank: uint64(life)}, true, source.standing()
	return c
}

func (c *Copy) holding(counts ...entry.Number) *Copy {
	c.Held = counts
	return c
}

func (c *Copy) halted() *Copy {
	c.Halted = true
	return c
}

// inAnyOrder calls check with the choice among the copies, in many orders.
func inAnyOrder(all []*Copy, check func(Choice, error)) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 30 {
		check(Choose(all))
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	}
}

func wantChosen(t *testing.T, name string, committed uint64, all ...*Copy) (last Choice) {
	t.Helper()
	inAnyOrder(all, func(c Choice, err error) {
		t.Helper()
		if last = c; err != nil {
			t.Fatalf("want %s, but it refuses: %v", name, err)
		} else if c.Name != name || c.Committed != committed {
			t.Fatalf("it takes %s as committed up to %d, want %s up to %d", c.Name, c.Committed, name, committed)
		}
	})
	return last
}

// wantRefused takes the sides as "a b / c".
func wantRefused(t *testing.T, why, sides string, all ...*Copy) {
	t.Helper()
	inAnyOrder(all, func(c Choice, err error) {
		t.Helper()
		var conflict *Conflict
		if !errors.As(err, &conflict) {
			t.Fatalf("it takes %s, with %v", c.Name, err)
		}
		var got []string
		for _, side := range conflict.Sides {
			got = append(got, strings.Join(slices.Sorted(slices.Values(side)), " "))
		}
		if slices.Sort(got); conflict.Why != why || strings.Join(got, " / ") != sides || len(conflict.Uncounted) > 0 {
			t.Fatalf("it refuses with the sides %q: %v", got, err)
		}
	})
}

func TestTheCopyThatGoesFurthestIsTaken(t *testing.T) {
	backup, stale := copyOf("backup", "1.a"), copyOf("disk", "1.ab|c")
	wantChosen(t, "disk", 3, backup, stale, Genesis("peers"))
	wantChosen(t, "vault", 6, backup, stale, copyOf("vault", "1.abcd>e"))
}

func TestADisksTailFollowsWhatTheVaultKnowsToBeCommitted(t *testing.T) {
	// The payments b and c keep their ids, since the vault shows that they were committed.
	wantChosen(t, "disk", 4, copyOf("vault", "1.abc"), copyOf("disk", "1.a|bcd"))
}

func TestADeposedLeadersLongerLogLosesToAcknowledgedPayments(t *testing.T) {
	deposed := copyOf("deposed", "1.a|bcdef")
	wantChosen(t, "vault", 4, deposed, copyOf("vault", "1.a 2.x"))
	// Its successor's disk doesn't know yet that x was committed.
	wantChosen(t, "successor", 2, deposed, copyOf("successor", "1.a| 2.x"))
}

func TestAHigherTermDoesNotMakeUpForACommittedEntry(t *testing.T) {
	// The leader of term 2 reached nobody. That of term 3 then committed b, of term 1, which is as far as the vault got.
	wantChosen(t, "vault", 3, copyOf("disk", "1.a| 2.xy"), copyOf("vault", "1.ab"))
	wantChosen(t, "vault", 3, copyOf("disk", "1.a| 2.xy"), copyOf("vault", "1.ab>"))
}

func TestTheTwoSidesOfAForkNeedAnOperator(t *testing.T) {
	before := copyOf("monday", "1.a")
	wantRefused(t, forked, "disk / tuesday vault", before, copyOf("tuesday", "1.ab"), copyOf("vault", "1.abc"), copyOf("disk", "1.a 2.xyz"))
	// Old disks can reach the very same terms.
	wantRefused(t, forked, "disk / vault", copyOf("vault", "1.a 2.bc"), copyOf("disk", "1.a 2.x"))
	// The vault's log no longer reaches back to the fork, but the disk's entries came later than its snapshot.
	wantRefused(t, forked, "disk / vault", copyOf("vault", "1.a 2.bcdef>g"), copyOf("disk", "1.a 2+.x"))
	wantRefused(t, forked, "disk / vault", copyOf("vault", "1.abcdef>g"), copyOf("disk", "1.a 2.x"))
}

func TestOldDisksThatHaveOvertakenTheirVaultAreStillAFork(t *testing.T) {
	vault := copyOf("vault", "1.a!bc*")
	wantRefused(t, forked, "disk / vault", vault, copyOf("disk", "1.a! 2+.uvwxy>z"))
	// The true disks know the vault's last mark, however long it has been away.
	wantChosen(t, "disk", 12, vault, copyOf("disk", "1.a!bc* 2+.uvwx>z"))
}

func TestOldDisksThatAnsweredNobodyLoseNothing(t *testing.T) {
	wantChosen(t, "vault", 4, copyOf("vault", "1.abc"), copyOf("old", "1.a 2+.......").halted())
	wantChosen(t, "vault", 4, copyOf("vault", "1.a.."), copyOf("old", "1.a 2+.......").halted())
}

func TestACopyThatHadHaltedWinsOnlyIfItIsAlone(t *testing.T) {
	odd := copyOf("odd", "1.a 2.xyz>.").halted()
	wantRefused(t, halted, "monday / odd", odd, copyOf("monday", "1.a"))
	wantChosen(t, "odd", 7, odd)
}

func TestALifeBeatsItsAncestorsWhateverTheirIndexes(t *testing.T) {
	late, first, second := copyOf("late", "1.abcdefg 9.h"), copyOf("first", "1.a 2.xyz").openedBy(1, 10), copyOf("second", "1.").openedBy(2, 10, 20)
	if c := wantChosen(t, "second", 1, late, first, second); len(c.Earlier) != 2 {
		t.Errorf("the copies from before it are %v", c.Earlier)
	}
	// A fork that an earlier restore has settled is not brought up again.
	wantChosen(t, "first", 6, late, copyOf("odd", "1.a 2.q"), first)
}

func TestAFullerDiskThatTurnsUpInTimeIsUsed(t *testing.T) {
	backup, disk := copyOf("backup", "1.a").holding(1, 1), copyOf("disk", "1.abc").holding(3, 1)
	restore := func() *Copy { return copyOf("data", "1.a 2..........") }
	wantChosen(t, "disk", 4, backup, disk, restore().waitingSince(1, backup).holding(2, 1))
	// Once the restored outpost has accepted its closing, the others may have gone on from there.
	wantChosen(t, "data", 12, backup, disk, restore().openedBy(1, 10).accepted())
}

func TestARestoreThatIsStartedAgainKeepsWhatItHadGathered(t *testing.T) {
	backup := copyOf("backup", "1.a")
	first := copyOf("first", "1.a 2.....").waitingSince(1, backup).holding(5, 5)
	c := wantChosen(t, "first", 7, backup, first)
	second := copyOf("second", "1.a 2..... 3.").waitingSince(2, c.Copy).holding(5, 5)
	wantChosen(t, "second", 8, backup, first, second)
	wantChosen(t, "disk", 4, backup, first, second, copyOf("disk", "1.abc").holding(5, 5))
}

func TestWhatAWaitingRestoreHasGatheredMayBeTheLastCopy(t *testing.T) {
	backup, disk := copyOf("backup", "1.a"), copyOf("disk", "1.abc")
	waiting := copyOf("data", "1.a 2.....").waitingSince(1, backup)
	var conflict *Conflict
	if _, err := Choose([]*Copy{disk, waiting}); !errors.As(err, &conflict) || len(conflict.Uncounted) != 2 {
		t.Fatalf("with no counts it gives %v", err)
	}
	wantRefused(t, gathered, "data / disk", disk.holding(3, 1), waiting.holding(1, 20))
	// A later life that has served has had all that from its peers.
	wantChosen(t, "vault", 1, waiting, copyOf("vault", "1.").openedBy(2, 10))
}

func TestAClosingThatWasOnlyAcceptedYieldsToOneThatWasDecided(t *testing.T) {
	abandoned := copyOf("abandoned", "1.a 2....").openedBy(2, 10).accepted()
	wantChosen(t, "vault", 1, abandoned, copyOf("vault", "1.").openedBy(1, 11))
	wantChosen(t, "later", 1, abandoned, copyOf("later", "1.").openedBy(3, 11).accepted())
}

func TestTwoBranchesNeedAnOperator(t *testing.T) {
	wantRefused(t, branched, "newer / older", copyOf("monday", "1.a"), copyOf("older", "1.a 2.b").openedBy(1, 10), copyOf("newer", "1.a 2.c").openedBy(2, 11))
}

func TestARestoreThatRecordedNoSourceIsComparedWithNothing(t *testing.T) {
	waiting := copyOf("data", "1.a 2...").waitingSince(1, Genesis(""))
	waiting.From = nil
	wantRefused(t, unplaced, "backup / data", waiting, copyOf("backup", "1.a"))
	wantChosen(t, "data", 5, waiting)
}

func TestAWaitingRestoreIsOneSideOfAForkAfterItsSnapshotToo(t *testing.T) {
	outlined := func(name, picture string, terms ...raftgroup.Span) *Copy {
		c := copyOf(name, picture).holding(2)
		c.Terms = append(raftgroup.Terms{{Term: 1, Last: 2, Sum: '.'}}, terms...)
		return c
	}
	disk := outlined("disk", "1.a 2.xy", raftgroup.Span{Term: 2, Last: 5, Sum: 'x'})
	data := copyOf("data", "1.a 2.xy 3....>.").waitingSince(1, disk).holding(2)
	wantRefused(t, forked, "data / vault", data, outlined("vault", "1.a 2.b", raftgroup.Span{Term: 2, Last: 4, Sum: 'b'}))
	wantRefused(t, forked, "data / vault", data, outlined("vault", "1.a 2.bcd", raftgroup.Span{Term: 2, Last: 6, Sum: 'b'}))
	wantChosen(t, "data", 10, data, disk, outlined("backup", "1.a"))
	wantChosen(t, "vault", 6, data, outlined("vault", "1.a 2.xyz", raftgroup.Span{Term: 2, Last: 6, Sum: 'x'}))
}
