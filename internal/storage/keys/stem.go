package keys

import "encoding/binary"

// Stem is what UUIDs share if they differ only in their last four bytes.
type Stem [12]byte

// Stem gives a key's stem, if the key is a UUID.
func (k Key) Stem() (stem Stem, ok bool) {
	binary.BigEndian.PutUint64(stem[:], k.words[0])
	binary.BigEndian.PutUint32(stem[8:], uint32(k.words[1]>>32))
	return stem, k.form > MaxText
}
