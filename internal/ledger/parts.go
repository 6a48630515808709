package ledger

import (
	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/booking"
	"meridian.example/meridian/internal/ledger/cards"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/doubts"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/ledger/managing"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/ledger/signers"
	"meridian.example/meridian/internal/ledger/spendable"
)

// parts lists the packages that add state and commands to the ledger, one a line.
var parts = []part.Kind{
	roster.Part,
	cards.Part,
	signers.Part,
	banking.Part,
	banking.KeysPart,
	positions.Part,
	booking.Part,
	shipping.Part,
	doubts.Part,
	arriving.Part,
	arriving.SumsPart,
	dating.Part,
	holding.Part,
	managing.Part,
	spendable.Part,
	spendable.FinalPart,
	spendable.DuePart,
	closing.StagedPart,
	detailing.Part,
	oversight.Part,
	archiving.Part,
}

// partEnv is what a part knows while the command at index is applied.
func (l *Ledger) partEnv(index uint64) part.Env {
	return part.Env{Index: index, Digest: l.digest, Reading: l.order.Reading, Home: l.Home, Format: l.format.Get(), Outposts: l.Outposts, Own: l.streams.OwnCount(), InTail: l.recovery.Marked}
}
