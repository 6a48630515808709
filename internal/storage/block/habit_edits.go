package block

// An edit turns an earlier memo into one that differs only in its numbers, such as the next
// invoice's. Each run of up to maxDigits digits takes one symbol.
const (
	editKept    = 0
	editAgain   = 1                          // it changes by as much as that number did last time
	editUp      = 2                          // plus a bucket, of the rise less one
	editDown    = editUp + editBuckets       // the same for a fall
	editSpelled = editDown + editBuckets - 1 // plus the count of digits; their value follows

	editBuckets = 108 // enough for maxDigits
	editClasses = 5
)

// maxEdited is the longest memo that the encoder tries to edit or retype.
const maxEdited = 200

// editMemory has the last edit of each number. A number is known by a hash of the text before it.
type editMemory [256]struct {
	change int64
	class  context
}

// numberAt reads the run of digits that starts a text.
func numberAt[T string | []byte](text T) (value uint64, digits int) {
	for ; digits < min(len(text), maxDigits) && isDigit(text[digits]); digits++ {
		value = 10*value + uint64(text[digits]-'0')
	}
	return value, digits
}

// sameButNumbers reports whether an edit can turn old into memo.
func sameButNumbers(old, memo string) bool {
	for old != "" && memo != "" {
		_, a := numberAt(old)
		_, b := numberAt(memo)
		if (a == 0 || b == 0) && old[0] != memo[0] {
			return false
		}
		old, memo = old[max(a, 1):], memo[max(b, 1):]
	}
	return old == memo
}

// widthAfter is how many digits a changed number has. One that had leading zeros keeps its width.
func widthAfter(old []byte, value uint64) int {
	width := 1
	if old[0] == '0' {
		width = len(old)
	}
	for width < maxDigits && value >= powersOfTen[width] {
		width++
	}
	return width
}

func hashByte(hash, c byte) byte { return hash*31 + c }

// chooseEdit finds the cheapest symbol that turns the digits in old into those that start memo.
func (c *habitCoder) chooseEdit(which byte, old []byte, was uint64, memo string) (best choice, digits int) {
	last := &c.edits[which]
	best = choice{in: inEdit + last.class, price: tooDear}
	value, digits := numberAt(memo)
	change := int64(value - was)
	switch {
	case change == 0 && digits == len(old):
		c.offer(&best, editKept, 0, 0)
		return best, digits
	case change == 0 || widthAfter(old, value) != digits:
	case change == last.change:
		c.offer(&best, editAgain, 0, 0)
		return best, digits
	default:
		way, size := byte(editUp), uint64(change-1)
		if change < 0 {
			way, size = editDown, uint64(-change-1)
		}
		bucket, low := bucketOf(size)
		c.offer(&best, way+bucket, size, price(low)*bit)
	}
	c.offer(&best, byte(editSpelled+digits), value, price(digitBits(digits))*bit)
	return best, digits
}

func (c *habitCoder) priceOfEdit(old []byte, memo string) (total price) {
	var which byte
	for len(old) > 0 && memo != "" {
		which = hashByte(which, min(old[0], '0')+max(old[0], '9'))
		if !isDigit(old[0]) || !isDigit(memo[0]) {
			if old[0] != memo[0] {
				return tooDear
			}
			old, memo = old[1:], memo[1:]
			continue
		}
		was, width := numberAt(old)
		best, digits := c.chooseEdit(which, old[:width], was, memo)
		total, old, memo = total+best.price, old[width:], memo[digits:]
	}
	if len(old) > 0 || memo != "" {
		return tooDear
	}
	return total
}

// codeEdit appends the edited memo to c.memos.
func (c *habitCoder) codeEdit(old []byte, memo string) {
	var which byte
	start := len(c.memos)
	for len(old) > 0 {
		which = hashByte(which, min(old[0], '0')+max(old[0], '9')) // the same for every digit
		if !isDigit(old[0]) {
			c.memos, old = append(c.memos, old[0]), old[1:]
			continue
		}
		value, width := numberAt(old)
		digits, last := old[:width], &c.edits[which]
		old = old[width:]
		var best choice
		if !c.decoding {
			best, _ = c.chooseEdit(which, digits, value, memo[len(c.memos)-start:])
		}
		switch s := c.symbol(inEdit+last.class, best.way); {
		case s == editKept:
			c.memos, last.class = append(c.memos, digits...), 1
			continue
		case s > editSpelled:
			width = c.index(uint64(s-editSpelled), maxDigits+1)
			value, last.class = c.below(best.number, powersOfTen[width]), 4
		default:
			if last.class = 2; s >= editDown {
				last.change, last.class = -1-int64(c.lowBits(s-editDown, best.number)), 3
			} else if s >= editUp {
				last.change, last.class = 1+int64(c.lowBits(s-editUp, best.number)), 3
			}
			value += uint64(last.change)
			width = widthAfter(digits, value)
		}
		c.memos = append(c.memos, "0000000000000000"[:width]...)
		spell(c.memos[len(c.memos)-width:], value)
	}
}

// Retyping suits references that mix letters and digits. It keeps both ends of an earlier memo and
// its punctuation, and gives the letters and digits between them anew.

func isAlphanumeric(c byte) bool { return isDigit(c) || (c|0x20)-'a' < 26 }

// keptEnds is how much of their start and their end two texts of one length share.
func keptEnds(old []byte, memo string) (start, end int) {
	for start < len(memo) && old[start] == memo[start] {
		start++
	}
	for start+end < len(memo) && old[len(memo)-1-end] == memo[len(memo)-1-end] {
		end++
	}
	return start, end
}

func (c *habitCoder) priceOfRetyping(old []byte, memo string) price {
	if len(old) != len(memo) {
		return tooDear
	}
	start, end := keptEnds(old, memo)
	total := 4 * bit
	for i := start; i < len(memo)-end; i++ {
		switch {
		case isAlphanumeric(old[i]) && isAlphanumeric(memo[i]):
			total += 9 * bit / 2
		case old[i] != memo[i]:
			return tooDear
		}
	}
	return total
}

// codeRetyping appends the retyped memo to c.memos.
func (c *habitCoder) codeRetyping(old []byte, memo string) {
	var start, end int
	if !c.decoding {
		start, end = keptEnds(old, memo)
	}
	start = c.index(c.number(inKeptEnds, uint64(start)), len(old)+1)
	end = c.index(c.number(inKeptEnds+1, uint64(end)), len(old)-start+1)
	c.memos = append(c.memos, old...)
	typed := c.memos[len(c.memos)-len(old):]
	copy(typed, memo)
	for i := start; i < len(old)-end; i++ {
		if isAlphanumeric(old[i]) {
			typed[i] = c.symbol(inCharacter, typed[i])
		}
	}
}
