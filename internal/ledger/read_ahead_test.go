package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestCommandsThatAreReadAheadDoTheSame(t *testing.T) {
	plain := NewOutpost(t, Earth)
	var digests []uint64
	for i, rows := range []int{4000, 3000, 1, 5000, 4000, 2, 4000, 4000} {
		batch := &ledger.Batch{}
		for row := range rows {
			batch.Requests = append(batch.Requests, ledger.Request{
				Kind: entry.Payment, From: Account(Earth, uint32(1+row%4)), To: Account(Earth, uint32(1+(row+1)%4)), Amount: 1,
				Key: fmt.Sprint("key-", i%6, "-", row), Memo: []string{"", "rent"}[(i+row)%2],
			})
		}
		plain.Submit(batch)
		digests = append(digests, plain.Digest())
	}
	// The other loop gets to a command in time, or leaves it to Apply.
	for _, pause := range []time.Duration{time.Millisecond, 0} {
		o := NewOutpost(t, Earth)
		for i, command := range plain.Log {
			if i != 4 { // a hint may be missing
				o.Expect(uint64(i+1), command)
			}
		}
		for i, command := range plain.Log {
			Must(t, o.Apply(uint64(i+1), command, nil))
			Want(t, fmt.Sprint("digest ", i+1), o.Digest(), digests[i])
			o.Sim.Run(pause)
		}
	}
}
