package keys

import "encoding/binary"

// AppendCanonical appends a key and its record in the form that replicas' digests cover, which can never change.
func AppendCanonical(dst []byte, k *Key, r Record) []byte {
	words := (int(k.form) + 7) / 8
	if k.form > MaxText {
		words = uuidBytes / 8
	}
	le := binary.LittleEndian
	dst = le.AppendUint64(dst, uint64(k.scope)<<16|uint64(k.form)<<8|uint64(r.Code))
	for _, w := range k.words[:words] {
		dst = le.AppendUint64(dst, w)
	}
	return le.AppendUint64(le.AppendUint64(dst, r.Fields), r.Number)
}
