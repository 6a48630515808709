package ledger_test

import (
	"crypto/sha256"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Genesis takes the openings in runs, and writes blocks as it goes. A second start finds those.
func TestALargeGenesisHasTheHistoryThatItsOpeningsDefine(t *testing.T) {
	counts := []uint32{1<<16 + 5, 0, 1 << 16}
	var list []network.Opening
	var encoded []byte
	for n := range counts[0] {
		for home := range entry.Outpost(len(counts)) {
			if o := (network.Opening{Account: Account(home, n+1), Name: "Holder", Balance: entry.Amount(n)}); n < counts[home] {
				e := entry.Entry{Stamp: entry.Stamp(GenesisTime) + entry.Stamp(n), AcceptedAt: GenesisTime, Kind: entry.Open, To: o.Account, Amount: o.Balance, Memo: o.Name}
				list, encoded = append(list, o), e.AppendCanonical(encoded, home)
			}
		}
	}
	fs := vfs.NewMem()
	for range 2 {
		process := loop.NewSim(1).NewProcess()
		l, err := ledger.Open(ledger.Config{
			FS: fs, Dir: "/ledger", Names: []string{"earth", "mars", "ceres"}, Genesis: GenesisTime, Openings: network.Listed(list),
			Loops: ledger.NewLoops(process), Runtime: process, Log: slog.New(slog.DiscardHandler),
		}, nil)
		Must(t, err)
		Want(t, "the accounts", l.Summary().Accounts, len(list))
		Want(t, "the hash", l.Summary().Final.Hash(), entry.Hash(sha256.Sum256(encoded)))
		Must(t, l.Close())
	}
}

// A wiped replica is checked so. With millions of accounts, holding their openings took it past its memory.
func TestCheckingAnEmptyFolderReadsNoOpenings(t *testing.T) {
	check := ledger.NewGenesisCheck(ledger.Config{Names: []string{"earth"}, Openings: func(func(network.Opening, error) bool) { t.Error("it read them") }})
	Must(t, check.Snapshot("", nil))
}
