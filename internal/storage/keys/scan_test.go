package keys

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAScanGivesEveryKeyWithItsText(t *testing.T) {
	from, s := newSource(1), open(t, vfs.NewMem(), Options{MemtableKeys: 256}, nil)
	fill(t, s, from, allPatterns, 5000)
	unseen := map[item]bool{}
	for _, it := range from.items {
		unseen[it] = true
	}
	must(t, s.Scan(func(k *Key, r Record) error {
		it := item{Make(k.Scope(), k.Text()), r}
		if !unseen[it] {
			t.Fatalf("%q was never put, or is given twice", k.Text())
		}
		delete(unseen, it)
		return nil
	}))
	if len(unseen) > 0 {
		t.Errorf("%d keys are left out", len(unseen))
	}
}
