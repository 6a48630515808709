package workload

import (
	"encoding/binary"
	"encoding/hex"
	"time"
)

// KeyStyle is a way for clients to make up keys.
type KeyStyle string

// The styles of key. Both are UUIDs in their usual text form.
const (
	OrderedKeys KeyStyle = "uuidv7" // the millisecond, then 74 random bits
	RandomKeys  KeyStyle = "random" // version 4: 122 random bits
)

// KeyBytes is the length of a key's text.
const KeyBytes = 36

// AppendKey appends a new key, made at the time now.
func (g *Generator) AppendKey(dst []byte, style KeyStyle, now time.Time) []byte {
	high, version := g.rng.Uint64(), uint64(4)
	if style != RandomKeys {
		high, version = uint64(now.UnixMilli())<<16|high&0xffff, 7
	}
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], high&^0xf000|version<<12)
	binary.BigEndian.PutUint64(id[8:], g.rng.Uint64()>>2|1<<63)
	dst = hex.AppendEncode(dst, id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		dst = hex.AppendEncode(append(dst, '-'), group)
	}
	return dst
}
