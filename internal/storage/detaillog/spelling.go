package detaillog

import (
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/memotext"
)

// A text is spelled out as its length, an alphabet, and its symbols in that alphabet.
const (
	smallLetters = iota
	capitals
	smallHex
	capitalHex
	plainBytes
	alphabets
)

var hexDigits = [...]string{smallHex: "0123456789abcdef", capitalHex: "0123456789ABCDEF"}

// The symbols of the two alphabets of letters, after the 26 letters. All but the first are followed by a value.
const (
	spaceSymbol     = 26 + iota
	otherCaseSymbol // a letter
	numberSymbol    // the count of digits less one, and the number
	wordSymbol      // the word's index
	markSymbol      // the index in marks
	byteSymbol
	symbolBits = 5
	marks      = "-/.,:#()'+_&?;@="
	otherCase  = 'a' ^ 'A'
	// lengthBits is how many low bits of a length are plain.
	lengthBits = 4
)

// spell codes a text in at most a byte for each of its own, after its length and its alphabet.
// It reports whether the text may have words that are new.
func (c *textCoder) spell(w *entropy.Writer, text []byte) (newWords bool) {
	w.PutSmall(uint64(len(text) >> lengthBits))
	w.Put(uint64(len(text)%(1<<lengthBits)), lengthBits)
	alphabet := alphabetOf(text)
	if newWords = true; alphabet <= capitals {
		c.trial.Reset()
		if newWords = c.spellLetters(&c.trial, text, firstLetter(alphabet)); c.trial.Len() > 8*len(text) {
			alphabet = plainBytes
		}
	}
	switch w.PutBelow(alphabet, alphabets); alphabet {
	case smallHex, capitalHex:
		for _, b := range text {
			w.Put(uint64(strings.IndexByte(hexDigits[alphabet], b)), 4)
		}
	case plainBytes:
		for _, b := range text {
			w.Put(uint64(b), 8)
		}
	default:
		w.PutAll(&c.trial)
	}
	return newWords
}

func firstLetter(alphabet uint64) byte {
	if alphabet == capitals {
		return 'A'
	}
	return 'a'
}

// The counts of a text's bytes, as fields of one number. No text has 65,536 bytes.
const oneSmall, oneLarge, oneNotHex = 1, 1 << 16, 1 << 32

// byteCounts spares the branches that a text's spaces and digits would make unpredictable.
var byteCounts = func() (counts [256]uint64) {
	for i := range counts {
		b := byte(i)
		if b-'a' < 26 {
			counts[b] = oneSmall
		} else if b-'A' < 26 {
			counts[b] = oneLarge
		}
		if !memotext.IsDigit(b) && b|otherCase-'a' >= 6 {
			counts[b] += oneNotHex
		}
	}
	return counts
}()

func alphabetOf(text []byte) uint64 {
	var counts uint64
	for _, b := range text {
		counts += byteCounts[b]
	}
	small, large, hex := uint16(counts), uint16(counts/oneLarge), counts < oneNotHex
	switch {
	case hex && large == 0:
		return smallHex
	case hex && small == 0:
		return capitalHex
	case large > small:
		return capitals
	}
	return smallLetters
}

func (c *textCoder) spellLetters(w *entropy.Writer, text []byte, a byte) (newWords bool) {
	for i := 0; i < len(text); i++ {
		b := text[i]
		if word := wordAt(text, i); word != nil {
			if index, _ := c.words.find(c.memory, word); index >= 0 {
				w.Put(wordSymbol, symbolBits)
				w.PutBelow(uint64(index), uint64(len(c.words.list)))
				i += len(word) - 1
				continue
			}
			newWords = true
		}
		switch {
		case b-a < 26:
			w.Put(uint64(b-a), symbolBits)
		case b == ' ':
			w.Put(spaceSymbol, symbolBits)
		case b^otherCase-a < 26:
			w.Put(otherCaseSymbol|uint64(b^otherCase-a)<<symbolBits, 2*symbolBits)
		case memotext.IsDigit(b):
			number, digits := memotext.NumberAt(text[i:])
			w.Put(numberSymbol|uint64(digits-1)<<symbolBits, symbolBits+4)
			w.Put(number, memotext.DigitBits(digits))
			i += digits - 1
		case strings.IndexByte(marks, b) >= 0:
			w.Put(markSymbol|uint64(strings.IndexByte(marks, b))<<symbolBits, symbolBits+4)
		default:
			w.Put(byteSymbol|uint64(b)<<symbolBits, symbolBits+8)
		}
	}
	return newWords
}

// read appends to the memory the text that spell wrote.
func (c *textCoder) read(r *entropy.Reader) {
	end := len(c.memory) + int(r.TakeSmall(entry.MaxMemoBytes>>lengthBits)<<lengthBits|r.Take(lengthBits))
	for alphabet := r.TakeBelow(alphabets); len(c.memory) < end && !r.Failed; {
		switch alphabet {
		case smallHex, capitalHex:
			c.memory = append(c.memory, hexDigits[alphabet][r.Take(4)])
		case plainBytes:
			c.memory = append(c.memory, byte(r.Take(8)))
		default:
			c.readSymbol(r, firstLetter(alphabet))
		}
	}
	r.Failed = r.Failed || len(c.memory) != end
}

func (c *textCoder) readSymbol(r *entropy.Reader, a byte) {
	switch symbol := r.Take(symbolBits); symbol {
	case spaceSymbol:
		c.memory = append(c.memory, ' ')
	case otherCaseSymbol:
		c.memory = append(c.memory, (a+byte(r.Take(symbolBits)))^otherCase)
	case numberSymbol:
		start, digits := len(c.memory), int(r.Take(4))+1
		c.memory = append(c.memory, make([]byte, digits)...)
		memotext.Spell(c.memory[start:], r.Take(memotext.DigitBits(digits)))
	case wordSymbol:
		if r.Failed = r.Failed || len(c.words.list) == 0; !r.Failed {
			c.memory = append(c.memory, c.words.list[r.TakeBelow(uint64(len(c.words.list)))].in(c.memory)...)
		}
	case markSymbol:
		c.memory = append(c.memory, marks[r.Take(4)])
	case byteSymbol:
		c.memory = append(c.memory, byte(r.Take(8)))
	default:
		c.memory = append(c.memory, a+byte(symbol))
	}
}
