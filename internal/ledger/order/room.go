package order

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// RoomForCovers is the least by which, from format 5 on, a debit's stamp follows that of any credit from elsewhere which it
// spends. If a restore loses the credit, its stream then has a free stamp before the debit for each of a million covers.
// No tick is shorter, so this holds a credit back only where the outpost's own watermark is the frontier.
const RoomForCovers = entry.Stamp(time.Millisecond)

// SpendableUpTo is the highest stamp of a credit from elsewhere that the entries after an own watermark may spend.
func SpendableUpTo(watermark entry.Stamp) entry.Stamp { return watermark + 1 - RoomForCovers }
