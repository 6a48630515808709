package workload

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"
)

// InMemo puts in a payment's memo what a later release sends as its details: a UETR, an invoice number such as
// INV-4821907, and for half of the keys a text such as "freight order 482190".
func InMemo(key, memo string) string {
	sum := xxh3.HashString128(key)
	var random rand.PCG
	random.Seed(sum.Hi, sum.Lo)
	var uetr uuid.UUID
	binary.BigEndian.PutUint64(uetr[:], random.Uint64()&^0xf000|0x4000)
	binary.BigEndian.PutUint64(uetr[8:], random.Uint64()>>2|1<<63)
	text := strconv.AppendUint(append([]byte(uetr.String()), " INV-"...), 1_000_000+random.Uint64()%9_000_000, 10)
	if draw := random.Uint64(); draw&1 != 0 {
		text = append(append(append(append(append(text, ' '), memoWords[draw>>1&7]...), ' '), memoWords[draw>>4&7]...), ' ')
		text = strconv.AppendUint(text, 100_000+(draw>>7)%900_000, 10)
	}
	if memo != "" {
		text = append(append(text, ' '), memo...)
	}
	return string(text)
}
