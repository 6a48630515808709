package keys

func hasHexLetter(x uint64) bool { return x&(x<<1|x<<2)&0x8888888888888888 != 0 }

// Flags beside a digit's value in hexDigits.
const (
	hexLower = 0x10 << iota
	hexUpper
	hexInvalid
)

var hexDigits = func() (table [256]byte) {
	for c := range table {
		table[c] = hexInvalid
	}
	for d := range byte(10) {
		table['0'+d] = d
	}
	for d := range byte(6) {
		table['a'+d], table['A'+d] = 10+d|hexLower, 10+d|hexUpper
	}
	return table
}()

// parseUUID accepts only hyphenated UUIDs in one case, whose text follows from
// their bits and form.
func parseUUID[T string | []byte](text T) (id [uuidBytes]byte, form uint8, ok bool) {
	if len(text) != uuidLength || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return id, 0, false
	}
	var seen byte
	for i, at := range [uuidBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34} {
		a, b := hexDigits[text[at]], hexDigits[text[at+1]]
		id[i] = a<<4 | b&0xf
		seen |= a | b
	}
	switch seen &^ 0xf {
	case 0, hexLower:
		return id, formLowerUUID, true
	case hexUpper:
		return id, formUpperUUID, true
	}
	return id, 0, false
}

// Expand undoes AppendText, and appends the text.
func Expand(dst, compact []byte) []byte {
	form, id := compact[0], compact[1:]
	if form <= MaxText {
		return append(dst, id...)
	}
	digits := "0123456789abcdef"
	if form == formUpperUUID {
		digits = "0123456789ABCDEF"
	}
	for i, b := range id {
		if i >= 4 && i <= 10 && i%2 == 0 {
			dst = append(dst, '-')
		}
		dst = append(dst, digits[b>>4], digits[b&15])
	}
	return dst
}

// FirstText gives what AppendText wrote at the start of src.
func FirstText(src []byte) []byte {
	if src[0] > MaxText {
		return src[:1+uuidBytes]
	}
	return src[:1+src[0]]
}
