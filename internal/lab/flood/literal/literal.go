// Package literal writes HTTP/2's headers as HPACK's never-indexed literals (RFC 7541, 6.2.3), which any connection can carry.
//
// Package hpack can't leave out Huffman's code. That saves a fifth of a token's bytes, and takes longer than the ledger does over a payment.
package literal

import "encoding/binary"

// EmptyTable begins a block to say that the table of headers now has the size 0 (RFC 7541, 6.3).
const EmptyTable = 0x20

// Append appends a header, with its name in lower case.
func Append(dst []byte, name, value string) []byte {
	const neverIndexed = 0x10
	index := staticIndex(name)
	if dst = appendInteger(dst, neverIndexed, 1<<4-1, index); index == 0 {
		dst = appendInteger(dst, 0, 1<<7-1, len(name))
		for _, b := range []byte(name) {
			if 'A' <= b && b <= 'Z' {
				b += 'a' - 'A'
			}
			dst = append(dst, b)
		}
	}
	return append(appendInteger(dst, 0, 1<<7-1, len(value)), value...)
}

// appendInteger puts n in the bits of mask, and what doesn't fit there in more bytes (RFC 7541, 5.1).
func appendInteger(dst []byte, flags, mask byte, n int) []byte {
	if n < int(mask) {
		return append(dst, flags|byte(n))
	}
	return binary.AppendUvarint(append(dst, flags|mask), uint64(n-int(mask)))
}

// staticIndex gives the place of a payment's usual headers in the table of RFC 7541, appendix A, and otherwise 0.
func staticIndex(name string) int {
	switch name {
	case ":authority":
		return 1
	case ":method":
		return 2
	case ":path":
		return 4
	case ":scheme":
		return 6
	case ":status":
		return 8
	case "Accept-Encoding":
		return 16
	case "Authorization":
		return 23
	case "Content-Length":
		return 28
	case "Content-Type":
		return 31
	case "Date":
		return 33
	}
	return 0
}
