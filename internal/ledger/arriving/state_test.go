package arriving

import (
	"errors"
	"sync"
	"testing"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
)

func TestACutLeavesTheLastChoiceThatIsKept(t *testing.T) {
	for made := range entry.Number(3 * maxChoices) {
		for kept := range made + 1 {
			var s State
			for n := entry.Number(1); n <= made; n++ {
				s.Note(1, n, &entry.Entry{Kind: entry.Choice, Memo: []string{entry.OnceFinal, entry.OnArrival}[n%2]})
			}
			s.Cut(1, kept, int(made-kept))
			if s.OnArrival(1) != (kept%2 == 1) || kept > 0 && s.EverChosen() != 2 || len(s.Choices) > maxChoices {
				t.Fatalf("%d of %d choices are kept, which leaves %+v", kept, made, s.Choices)
			}
		}
	}
}

func TestSumsHoldOnlyTheAccountsWhoseCreditsAreNotFinal(t *testing.T) {
	const accounts = 100_000
	s, huge := &Sums{Lock: new(sync.Mutex)}, entry.Total{Hi: 1, Lo: 5}
	for n := range uint32(accounts) {
		s.set(entry.NewAccount(1, n+1), row{cleared: huge})
	}
	encode, hash := s.Freeze(), s.Hash()
	for n := range uint32(accounts - 1) {
		s.Settle(entry.NewAccount(1, n+1), huge)
	}
	if s.shrink(); s.rows.Len() != 1 || s.Ahead(entry.NewAccount(1, accounts)) != huge {
		t.Errorf("%d rows are left", s.rows.Len())
	}
	data, loaded := encode(), new(Sums)
	if err := loaded.Load(data); err != nil || loaded.live != accounts || loaded.Hash() != hash {
		t.Errorf("the snapshot has %d rows: %v", loaded.live, err)
	}
	data[len(data)-1] ^= 1
	if err := new(Sums).Load(data); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a changed row gives %v", err)
	}
}
