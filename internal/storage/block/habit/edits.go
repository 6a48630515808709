package habit

import (
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/memotext"
)

// An edit turns an earlier memo into one that differs only in its numbers, such as the next
// invoice's. Each run of up to memotext.MaxDigits digits takes one symbol.
const (
	editKept    = 0
	editAgain   = 1                          // it changes by as much as that number did last time
	editUp      = 2                          // plus a bucket, of the rise less one
	editDown    = editUp + editBuckets       // the same for a fall
	editSpelled = editDown + editBuckets - 1 // plus the count of digits; their value follows

	editBuckets = 108 // enough for memotext.MaxDigits
	editClasses = 5
)

// maxEdited is the longest memo that the encoder tries to edit or retype.
const maxEdited = 200

// editMemory has the last edit of each number. A number is known by its nameOf.
type editMemory [256]struct {
	change int64
	class  entropy.Context
}

// widthAfter is how many digits a changed number has. One that had leading zeros keeps its width.
func widthAfter(old []byte, value uint64) int {
	width := 1
	if old[0] == '0' || value >= memotext.PowersOfTen[len(old)-1] {
		width = len(old)
	}
	for width < memotext.MaxDigits && value >= memotext.PowersOfTen[width] {
		width++
	}
	return width
}

// nameOf tells a memo's numbers apart, by the name of the one before and the text between the two.
func nameOf(before byte, between []byte) byte {
	name := before*31 + byte(len(between))
	if len(between) > 0 {
		name = (name*31+between[0])*31 + between[len(between)/2]*7 + between[len(between)-1]
	}
	return name + 1
}

// chooseEdit finds the cheapest symbol that turns the digits in old into those that start memo.
func (c *Coder) chooseEdit(which byte, old []byte, was uint64, memo string) (best entropy.Choice, digits int) {
	last := &c.edits[which]
	best = entropy.Choice{In: inEdit + last.class, Price: entropy.TooDear}
	value, digits := memotext.NumberAt(memo)
	change := int64(value - was)
	switch {
	case change == 0 && digits == len(old):
		c.Offer(&best, editKept, 0, 0)
		return best, digits
	case change == 0 || widthAfter(old, value) != digits:
	case change == last.change:
		c.Offer(&best, editAgain, 0, 0)
		return best, digits
	default:
		way, size := byte(editUp), uint64(change-1)
		if change < 0 {
			way, size = editDown, uint64(-change-1)
		}
		bucket, low := entropy.BucketOf(size)
		c.Offer(&best, way+bucket, size, entropy.Price(low)*entropy.Bit)
	}
	c.Offer(&best, byte(editSpelled+digits), value, entropy.Price(memotext.DigitBits(digits))*entropy.Bit)
	return best, digits
}

func (c *Coder) priceOfEdit(old []byte, memo string) (total entropy.Price) {
	for which := byte(0); ; {
		at := memotext.NextDigit(old, 0)
		if at == len(old) && string(old) == memo {
			return total
		}
		if at >= min(len(old), len(memo)) || string(old[:at]) != memo[:at] || !memotext.IsDigit(memo[at]) {
			return entropy.TooDear
		}
		which = nameOf(which, old[:at])
		was, width := memotext.NumberAt(old[at:])
		best, digits := c.chooseEdit(which, old[at:at+width], was, memo[at:])
		total, old, memo = total+best.Price, old[at+width:], memo[at+digits:]
	}
}

// codeEdit appends the edited memo to c.memos.
func (c *Coder) codeEdit(old []byte, memo string) {
	var which byte
	start, copied := len(c.memos), 0
	for at, end := memotext.NextDigit(old, 0), 0; at < len(old); at = memotext.NextDigit(old, end) {
		which, end = nameOf(which, old[end:at]), memotext.NumberEnd(old, at)
		digits, last := old[at:end], &c.edits[which]
		var best entropy.Choice
		if !c.Decoding {
			was, _ := memotext.NumberAt(digits)
			best, _ = c.chooseEdit(which, digits, was, memo[len(c.memos)-start+at-copied:])
		}
		var value uint64
		var width int
		switch s := c.Symbol(inEdit+last.class, best.Way); {
		case s == editKept:
			last.class = 1
			continue
		case s > editSpelled:
			width = c.Index(uint64(s-editSpelled), memotext.MaxDigits+1)
			value, last.class = c.Below(best.Number, memotext.PowersOfTen[width]), 4
		default:
			if last.class = 2; s >= editDown {
				last.change, last.class = -1-int64(c.LowBits(s-editDown, best.Number)), 3
			} else if s >= editUp {
				last.change, last.class = 1+int64(c.LowBits(s-editUp, best.Number)), 3
			}
			value, _ = memotext.NumberAt(digits)
			value += uint64(last.change)
			width = widthAfter(digits, value)
		}
		if width == len(digits) {
			c.memos = append(c.memos, old[copied:end]...)
		} else {
			c.memos = append(append(c.memos, old[copied:at]...), "0000000000000000"[:width]...)
		}
		memotext.Spell(c.memos[len(c.memos)-width:], value)
		copied = end
	}
	c.memos = append(c.memos, old[copied:]...)
}

// Retyping suits references that mix letters and digits. It keeps both ends of an earlier memo and
// its punctuation, and gives the letters and digits between them anew.

func isAlphanumeric(c byte) bool { return memotext.IsDigit(c) || (c|0x20)-'a' < 26 }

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

func (c *Coder) priceOfRetyping(old []byte, memo string) entropy.Price {
	if len(old) != len(memo) {
		return entropy.TooDear
	}
	start, end := keptEnds(old, memo)
	total := 4 * entropy.Bit
	for i := start; i < len(memo)-end; i++ {
		switch {
		case isAlphanumeric(old[i]) && isAlphanumeric(memo[i]):
			total += 9 * entropy.Bit / 2
		case old[i] != memo[i]:
			return entropy.TooDear
		}
	}
	return total
}

// codeRetyping appends the retyped memo to c.memos.
func (c *Coder) codeRetyping(old []byte, memo string) {
	var start, end int
	if !c.Decoding {
		start, end = keptEnds(old, memo)
	}
	start = c.Index(c.Number(inKeptEnds, uint64(start)), len(old)+1)
	end = c.Index(c.Number(inKeptEnds+1, uint64(end)), len(old)-start+1)
	c.memos = append(c.memos, old...)
	typed := c.memos[len(c.memos)-len(old):]
	copy(typed, memo)
	for i := start; i < len(old)-end; i++ {
		if isAlphanumeric(old[i]) {
			typed[i] = c.Symbol(inCharacter, typed[i])
		}
	}
}
