package service

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestAPaymentThatIsDatedAtTheGenesisIsInDoubt(t *testing.T) {
	s := &service{net: network.Reference()}
	s.net.Genesis = time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	genesis := entry.TimeOf(s.net.Genesis)
	for e, want := range map[entry.Entry]bool{
		{Kind: entry.Payment, AcceptedAt: genesis}:                  true,
		{Kind: entry.Payment, AcceptedAt: genesis.Add(time.Second)}: false,
		{Kind: entry.Open, AcceptedAt: genesis}:                     false,
	} {
		if got := s.entry(&ledger.Row{Entry: e}).DateInDoubt; got != want {
			t.Errorf("%+v: in doubt is %v", e, got)
		}
	}
}
