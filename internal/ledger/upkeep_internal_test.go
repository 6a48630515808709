package ledger

import (
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/storage/block"
)

func TestFewerBlocksWaitToBeSealedWhileMemoryIsShort(t *testing.T) {
	process, now := loop.NewSim(1).NewProcess(), entry.TimeOf(time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)) // no background task ever runs
	budget, least := memory.New(0), int(memory.Unsealed.Least)
	l, err := Open(Config{
		FS: vfs.NewMem(), Dir: "/", Names: []string{"earth", "mars"}, Genesis: now,
		Openings: network.Listed([]network.Opening{{Account: payer, Name: "A", Balance: 1 << 30}, {Account: payee, Name: "B"}}),
		Loops:    NewLoops(process), Runtime: process, Log: slog.New(slog.DiscardHandler), OnReady: func() {},
		Options: Options{Memory: budget},
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	var index uint64
	pay := func(payments int) (unsealed int) {
		index++
		batch := &Batch{Requests: make([]Request, payments)}
		for i := range batch.Requests {
			batch.Requests[i] = Request{From: payer, To: payee, Amount: 1, Key: strconv.Itoa(int(index)*block.Size + i), Memo: strings.Repeat("😀", 140)}
		}
		p, err := Prepare(batch, 0)
		if err == nil {
			err = l.Apply(index, Proposals{p}.Command(NewestFormat, now.Add(time.Second)), nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		return l.streams.Store.UnsealedBytes()
	}
	for unsealed := 0; unsealed <= least; {
		if unsealed = pay(block.Size); index > 20 {
			t.Fatalf("with memory to spare, only %d bytes wait", unsealed)
		}
	}
	budget.Resize(0)
	if unsealed := pay(1); unsealed > least {
		t.Errorf("%d bytes wait while memory is short", unsealed)
	}
}
