package banking

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/keys"
)

// Each round ends in a power cut. The format rises after the third.
func TestOnlyTheLastKeysOfBanksAreHot(t *testing.T) {
	const filePages, perRound = 2, 300
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key := func(serial uint64) string { return fmt.Sprint(strings.Repeat("k", 40), serial) }
	fs, random, log := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), new(KeyLog)
	must(log.Open(fs, "banks", filePages))
	expect := func(from, last uint64) {
		t.Helper()
		finder := KeyFinder{Log: *log}
		defer finder.Close()
		for serial := from; serial <= last; serial += 1 + random.Uint64N(50) {
			if got, err := finder.AppendKey(nil, serial, false); err != nil || string(got) != key(serial) {
				t.Fatalf("of %d keys, number %d is %q, %v", last, serial, got, err)
			}
		}
	}
	var files []disk.File
	var last uint64
	for round := range 12 {
		format := map[bool]formats.Format{true: formats.V6, false: formats.V7}[round < 3]
		for range perRound {
			last++
			must(log.Add(last, keys.AppendText(nil, key(last)), false, format))
		}
		saved, state := *log, log.Freeze()()
		for lost := range uint64(perRound) {
			must(log.Add(last+1+lost, keys.AppendText(nil, key(0)), false, format))
		}
		var err error
		files, err = saved.Sync()
		if must(err); format == formats.V6 && (len(files) != 1 || files[0].Name != "keys" || files[0].Cold) {
			t.Fatalf("format 6 has the files %v", files)
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 30, RNG: random})
		must(log.Close())
		log = new(KeyLog)
		must(log.Load(state))
		must(log.Open(fs, "banks", filePages))
		expect(1, last)
		expect(1+random.Uint64N(last), last)
	}

	must(log.Close())
	for i, f := range files {
		if i < len(files)-2 {
			if must(fs.Remove("banks/" + f.Name)); !f.Cold {
				t.Errorf("%s is hot among %v", f.Name, files)
			}
		}
	}
	must(log.Open(fs, "banks", filePages))
	expect(last-100, last)
	must(log.Close())
}

func TestAHotFileOfEarlierKeysIsCheckedAtTheStart(t *testing.T) {
	fs, log := vfs.NewMem(), new(KeyLog)
	err := log.Open(fs, "banks", 2)
	for serial := uint64(1); err == nil && log.files.inLater == 0; serial++ {
		err = log.Add(serial, keys.AppendText(nil, "key"), false, []formats.Format{formats.V6, formats.V7}[log.files.inEarlier])
	}
	if err = errors.Join(err, log.Close(), fs.Remove("banks/keys")); err != nil {
		t.Fatal(err)
	}
	if err := log.Open(fs, "banks", 2); err == nil {
		t.Error("it opened without a hot file")
	}
}
