package money

import (
	"errors"
	"sync"
	"testing"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
)

func TestDamageInMemoryIsNotEncoded(t *testing.T) {
	for name, flip := range map[string]func(*Accounts){
		"nothing":          func(*Accounts) {},
		"a name's index":   func(as *Accounts) { as.Known(1).name ^= 1 },
		"its highest bit":  func(as *Accounts) { as.Known(1).name ^= 1<<31 | 8 },
		"a name's length":  func(as *Accounts) { as.names.open = "\xff" + as.names.open[1:] },
		"the final credit": func(as *Accounts) { as.credits.final.At(0).Lo ^= 1 },
	} {
		as := New(0)
		as.Open(&entry.Entry{Stamp: 1, To: 1, Memo: "Ada"})
		as.Open(&entry.Entry{Stamp: 2, To: 2, Memo: "Bob"})
		as.credits.set(0, 1, entry.Total{Lo: 5})
		as.Hash()
		flip(as)
		_, accounts := as.Copy(new(sync.Mutex)).Append(nil)
		_, credits := as.CopyCredits(new(sync.Mutex)).Append(nil)
		if err := errors.Join(accounts, credits); errors.Is(err, disk.ErrCorrupt) != (name != "nothing") {
			t.Errorf("damage to %s was encoded with %v", name, err)
		}
	}
}
