package check

import (
	"hash/crc32"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestFilesThatHaveLeftAreJudged(t *testing.T) {
	data := []byte("history")
	f := LeftFile{Name: "segment", Size: 7, CRC: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))}
	for name, c := range map[string]struct {
		show  func(*Checker)
		fails bool
	}{
		"two copies":           {func(c *Checker) { c.SawLeft("r", f, [2]StoredCopy{{Data: data}, {Data: data}}) }, false},
		"one is missing":       {func(c *Checker) { c.SawLeft("r", f, [2]StoredCopy{{Data: data}, {}}) }, true},
		"one is changed":       {func(c *Checker) { c.SawLeft("r", f, [2]StoredCopy{{Data: []byte("histery")}, {Data: data}}) }, true},
		"one has been harmed":  {func(c *Checker) { c.SawLeft("r", f, [2]StoredCopy{{Data: data}, {Excused: true}}) }, false},
		"over its bound":       {func(c *Checker) { c.SawDisk("r", 10, 11, 1) }, true},
		"with nothing to move": {func(c *Checker) { c.SawDisk("r", 10, 11, 0) }, false},
	} {
		checker := New(network.Scaled(1, 3))
		if c.show(checker); (checker.broken[RuleArchive] > 0) != c.fails {
			t.Errorf("%s: %d findings", name, checker.broken[RuleArchive])
		}
	}
}
