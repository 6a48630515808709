package replica

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

var noon = entry.TimeOf(time.Date(2031, 1, 1, 12, 0, 0, 0, time.UTC))

var (
	sampleBallot  = closing.Ballot{Round: 2, Life: 5, Closer: 1}
	sampleClosing = closing.Closing{
		ID: 11, Proposed: noon, Shown: 8, Cuts: []closing.Cut{{Stream: 1, Count: 7, Opens: 5, Floor: 8, Issued: 9}},
		Needs: []closing.Prefix{{Count: 4, Chain: [16]byte{1}}, {Count: 7, Chain: [16]byte{2}}},
	}
)
