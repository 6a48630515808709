package service

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestAnEntryThatIsDatedAtTheGenesisIsInDoubt(t *testing.T) {
	s := &wording{&local{net: fixed(network.Reference())}}
	s.net().Genesis = time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	genesis := entry.TimeOf(s.net().Genesis)
	first := entry.OpeningsEnd(genesis) + 1
	for e, want := range map[entry.Entry]bool{
		{Kind: entry.Payment, AcceptedAt: genesis, Stamp: first}:                  true,
		{Kind: entry.Payment, AcceptedAt: genesis.Add(time.Second), Stamp: first}: false,
		{Kind: entry.Open, AcceptedAt: genesis, Stamp: first}:                     true,
		{Kind: entry.Open, AcceptedAt: genesis, Stamp: first - 1}:                 false,
	} {
		if got := s.entry(&ledger.Row{Entry: e}).DateInDoubt; got != want {
			t.Errorf("%+v: in doubt is %v", e, got)
		}
	}
}
