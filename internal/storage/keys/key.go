package keys

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"meridian.example/meridian/internal/base/entry"
)

// MaxText is the length of the longest key, in bytes.
const MaxText = 64

// ErrMalformed means that Read was given something AppendText never writes.
var ErrMalformed = errors.New("malformed key")

const (
	keyWords   = MaxText / 8
	uuidLength = 36
	uuidBytes  = 16

	// A key's form is the length of its text, or one of these.
	formLowerUUID = MaxText + 1
	formUpperUUID = MaxText + 2
)

// Key is a client's key within the scope of one account. Two keys are equal
// exactly when their scopes and texts are.
type Key struct {
	// words is the text, big-endian and padded with zeros, or a UUID's 128
	// bits with the version moved to the front, where it costs nothing to store.
	words [keyWords]uint64
	scope entry.Account
	form  uint8
}

// Record is the first answer given under a key.
type Record struct {
	// Fields is a fingerprint of the request.
	Fields uint64
	// Code is 0 if the request was accepted, and otherwise names the refusal.
	Code uint8
	// Number is the accepted entry's number, or a small detail of the refusal.
	Number uint64
}

// item is a key with its record.
type item struct {
	key    Key
	record Record
}

// Make builds a key. It panics if text is longer than MaxText.
func Make(scope entry.Account, text string) Key {
	var buf [1 + MaxText]byte
	var k Key
	if _, err := k.Read(scope, AppendText(buf[:0], text)); err != nil {
		panic(err)
	}
	return k
}

// Successor is another key of the same scope. Records never change, so a record that replaces
// k's is put under k's successor. No two keys share a successor, and no client can choose one,
// since its text is not printable.
func (k Key) Successor() Key { return k.Annex(0) }

// Annex is one of 255 more keys like Successor, for records that belong with k's. Annex 0 is the successor.
func (k Key) Annex(n uint8) Key {
	text, _ := binary.Append([]byte{k.form}, binary.BigEndian, k.words) // has a fixed size
	sum := sha256.Sum256(text)
	prefix := []byte{0, n}
	if n == 0 {
		prefix = prefix[:1]
	}
	return Make(k.scope, string(prefix)+string(sum[:23]))
}

// AppendText appends the compact form of a key's text: 17 bytes for a UUID,
// and otherwise one more than its length. It panics if text is longer than
// MaxText.
func AppendText(dst []byte, text string) []byte {
	if len(text) > MaxText {
		panic("keys: text is longer than MaxText")
	}
	if id, form, ok := parseUUID(text); ok {
		return append(append(dst, form), id[:]...)
	}
	return append(append(dst, byte(len(text))), text...)
}

// Read sets k from what AppendText wrote, and returns the rest of src.
func (k *Key) Read(scope entry.Account, src []byte) (rest []byte, err error) {
	if len(src) == 0 {
		return nil, ErrMalformed
	}
	*k, src = Key{scope: scope, form: src[0]}, src[1:]
	if k.form <= MaxText {
		return k.readText(src)
	}
	if k.form > formUpperUUID || len(src) < uuidBytes {
		return nil, ErrMalformed
	}
	hi, lo := binary.BigEndian.Uint64(src), binary.BigEndian.Uint64(src[8:])
	if k.form == formUpperUUID && !hasHexLetter(hi) && !hasHexLetter(lo) {
		return nil, ErrMalformed
	}
	k.words[0] = hi>>12<<60 | hi>>16<<12 | hi&0xfff
	k.words[1] = lo
	return src[uuidBytes:], nil
}

func (k *Key) readText(src []byte) ([]byte, error) {
	if len(src) < int(k.form) {
		return nil, ErrMalformed
	}
	text := src[:k.form]
	if _, _, ok := parseUUID(text); ok {
		return nil, ErrMalformed
	}
	var padded [MaxText]byte
	copy(padded[:], text)
	for i := range k.words {
		k.words[i] = binary.BigEndian.Uint64(padded[8*i:])
	}
	return src[k.form:], nil
}

// A family is a kind of key that has its own tables. Without families, one random key in a
// flush would make its time-ordered keys overlap every other flush.
type family uint8

const (
	familyTimed family = iota // UUIDs of version 7
	familyUUID
	familyText
	families
)

func familyOf(form uint8, firstWord uint64) family {
	switch {
	case form <= MaxText:
		return familyText
	case firstWord>>60 == 7:
		return familyTimed
	}
	return familyUUID
}

func (k *Key) family() family { return familyOf(k.form, k.words[0]) }

// wordsOf is how many words a key of that form uses, which is at least two.
func wordsOf(form uint8) int {
	if form <= uuidBytes || form > MaxText {
		return 2
	}
	return (int(form) + 7) / 8
}

// compare orders the keys of one family by text and then scope.
func (k *Key) compare(o *Key) int {
	for i := range k.words {
		if k.words[i] != o.words[i] {
			return cmp.Compare(k.words[i], o.words[i])
		}
	}
	return cmp.Or(cmp.Compare(k.form, o.form), cmp.Compare(k.scope, o.scope))
}

// less is compare with the usual case inlined.
func (k *Key) less(o *Key) bool {
	return k.words[0] < o.words[0] || k.words[0] == o.words[0] && k.compare(o) < 0
}
