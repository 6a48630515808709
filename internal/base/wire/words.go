package wire

import "encoding/binary"

// Words appends each word as 8 little-endian bytes.
func Words(dst []byte, words ...uint64) []byte {
	for _, w := range words {
		dst = binary.LittleEndian.AppendUint64(dst, w)
	}
	return dst
}
