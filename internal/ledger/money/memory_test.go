package money

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
)

func TestDamageInMemoryIsNotEncoded(t *testing.T) {
	for name, flip := range map[string]func(*Accounts){
		"nothing":          func(*Accounts) {},
		"a name's index":   func(as *Accounts) { as.Known(1).name ^= 1 },
		"its highest bit":  func(as *Accounts) { as.Known(1).name ^= 1 << 31 },
		"the final credit": func(as *Accounts) { as.Known(1).low.credits ^= 1 },
		"its high word":    func(as *Accounts) { as.high.of[1] = words{credits: 3} },
	} {
		as := New(0)
		folder, err := OpenFolder(as, vfs.NewMem(), "/accounts", 1, 1, nil)
		if err != nil {
			t.Fatal(err)
		}
		as.Open(&entry.Entry{Stamp: 1, To: 1, Memo: "Ada"})
		as.Open(&entry.Entry{Stamp: 2, To: 2, Memo: "Bob"})
		as.setSums(1, as.change(1), sums{credits: entry.Total{Hi: 1, Lo: 5}})
		as.Hash()
		flip(as)
		if _, _, err := saveWhole(folder.Checkpoint()); errors.Is(err, disk.ErrCorrupt) != (name != "nothing") {
			t.Errorf("damage to %s was encoded with %v", name, err)
		}
	}
}
