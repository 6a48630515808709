package replica

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/link"
)

func TestARetiredOutpostHoldsNoFormatBack(t *testing.T) {
	f := &peerFormats{reports: func() []link.OutpostStatus { return nil }}
	s := &ledger.Summary{CommonFormat: ledger.Format5}
	s.Usable, s.Roster.Left = make([]entry.Stamp, 2), 1<<1
	if got := f.common(s); got != ledger.Format5 {
		t.Errorf("while the leaver has links, the common format is %d", got)
	}
	s.Roster.Sites = make([]roster.Site, 1)
	s.Roster.Sites[0].Slot, s.Roster.Sites[0].Edition = 1, network.Retired
	if got := f.common(s); got != ledger.NewestFormat {
		t.Errorf("once it has retired, the common format is %d", got)
	}
}
