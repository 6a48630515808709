package workload

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

// References gives the details that a bank would add to the payment with a key: a UETR, an invoice number such as
// INV-4821907, and for half of the keys a text such as "freight order 482190". They draw nothing from a Generator,
// so a seed gives the same payments with them and without.
func References(key string) (d entry.Details) {
	sum := xxh3.HashString128(key)
	var random rand.PCG
	random.Seed(sum.Hi, sum.Lo)
	binary.BigEndian.PutUint64(d.UETR[:], random.Uint64()&^0xf000|0x4000)
	binary.BigEndian.PutUint64(d.UETR[8:], random.Uint64()>>2|1<<63)
	var space [48]byte
	text := strconv.AppendUint(append(space[:0], "INV-"...), 1_000_000+random.Uint64()%9_000_000, 10)
	id := len(text)
	if draw := random.Uint64(); draw&1 != 0 {
		text = append(append(append(append(text, memoWords[draw>>1&7]...), ' '), memoWords[draw>>4&7]...), ' ')
		text = strconv.AppendUint(text, 100_000+(draw>>7)%900_000, 10)
	}
	both := string(text)
	d.EndToEndID, d.Remittance = both[:id], both[id:]
	return d
}
