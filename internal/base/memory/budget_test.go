package memory

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/knowntest"
)

func TestNoLoanOverdrawsTheBudgetAndNoLeastIsRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := New(0)
		var shares []*Share
		for _, p := range Parts {
			shares = append(shares, b.Share(p))
		}
		for range 200 {
			s, bytes := shares[rapid.IntRange(0, len(shares)-1).Draw(t, "share")], rapid.Int64Range(1, 40).Draw(t, "MiB")*MiB
			after := s.Held() + bytes
			switch got := s.Take(bytes); {
			case !got && after <= s.part.Least:
				t.Fatalf("%s was refused its least", s.part.Name)
			case got && after > s.part.Least && (b.Spare() < int64(s.part.Rank) || after > s.Most()):
				t.Fatalf("%s has %d bytes, and leaves %d", s.part.Name, after, b.Spare())
			}
		}
		for _, s := range shares {
			s.Hold(max(s.Held(), s.part.Least))
		}
		for _, s := range shares {
			s.Fit(s.Held())
		}
		if b.Spare() < 0 {
			t.Fatalf("every part keeps to its limit, and the budget lacks %d bytes", -b.Spare())
		}
		runtime.KeepAlive(shares)
	})
}

func TestRivalsForTheLastRoomNeverBothGetIt(t *testing.T) {
	b := New(0)
	b.Resize(int64(Caller) + MiB)
	var rivals sync.WaitGroup
	var room sync.Mutex
	for range 8 {
		s := b.Share(Buffers)
		rivals.Go(func() {
			for range 20_000 {
				if !s.Take(MiB) {
					continue
				}
				if !room.TryLock() {
					t.Error("two have it")
					return
				}
				room.Unlock()
				s.Add(-MiB)
			}
		})
	}
	rivals.Wait()
}

func TestACacheGivesWayToCalls(t *testing.T) {
	b := New(0)
	b.Resize(int64(Cache) + Blocks.Most)
	cache, calls := b.Share(Blocks), b.Share(General)
	if cache.Fit(1<<30) != Blocks.Most || !calls.Take(65*MiB) || cache.Limit() != Blocks.Least {
		t.Errorf("the cache may keep %d MiB beside calls of %d", cache.Limit()/MiB, calls.Held()/MiB)
	}
}

// No row of a hold is refused, and a borrower gives way only at its next turn. See journal/bugs/K26.md.
func TestKnownIssueALoanComesBackOnlyAfterItsOwnerHasTakenTheMemory(t *testing.T) {
	b := New(0)
	b.Resize(int64(Urgent) + Memtables.Most)
	borrower, terms := b.Share(Memtables), b.Share(Terms)
	defer runtime.KeepAlive([]*Share{borrower, terms})
	borrower.Fit(Memtables.Most)
	terms.Hold(Terms.Most)
	knowntest.ExpectFailure(t, b.Spare() >= 0, "the budget is overdrawn by %d MiB", -b.Spare()/MiB)
}

func TestAShareGoesBackWithItsOwner(t *testing.T) {
	b := New(0)
	b.Share(Blocks).Hold(MiB)
	for end := time.Now().Add(time.Minute); b.Used()+b.HeldBy(Blocks) > 0; runtime.GC() {
		if time.Now().After(end) {
			t.Fatal("it is still counted")
		}
	}
}
