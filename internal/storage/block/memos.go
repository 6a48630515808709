package block

import (
	"math"
	"math/bits"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// A memo is a template, which is its text with every digit set to zero, and
// those digits packed as numbers. A template comes from the model, or is sent
// in the block's text when first used.
const (
	memoNone  = 0
	memoFresh = 1              // the next template in the text
	memoNear  = 2              // plus the template's place: the model's, then the block's
	memoFar   = memoNear + 128 // plus a bucket, of the place less those that memoNear reaches
)

// maxMemoTotal bounds the memos of a block, and so what decoding allocates.
// It leaves room over Size memos of entry.MaxMemoBytes.
const maxMemoTotal = Size << 10

const maxDigits = 16 // in one number, which then fits in shortBits

var powersOfTen = func() (p [maxDigits + 1]uint64) {
	p[0] = 1
	for i := range maxDigits {
		p[i+1] = 10 * p[i]
	}
	return p
}()

func isDigit(c byte) bool { return c-'0' < 10 }

func digitBits(digits int) uint { return uint(bits.Len64(powersOfTen[digits] - 1)) }

// numbersIn calls f with each run of at most maxDigits digits.
func numbersIn(text []byte, f func(digits []byte)) {
	for i := 0; i < len(text); i++ {
		if isDigit(text[i]) {
			start := i
			for i+1 < len(text) && i+1 < start+maxDigits && isDigit(text[i+1]) {
				i++
			}
			f(text[start : i+1])
		}
	}
}

// zero turns digits into zeros and returns the number that they were.
func zero(digits []byte) (number uint64) {
	for i, c := range digits {
		number, digits[i] = 10*number+uint64(c-'0'), '0'
	}
	return number
}

// spell undoes zero.
func spell(digits []byte, number uint64) {
	for j := len(digits) - 1; j >= 0; j-- {
		digits[j], number = '0'+byte(number%10), number/10
	}
}

// memoCoding is a block's memos, apart from their column.
type memoCoding struct {
	extra  bitWriter
	text   []byte // fresh templates, each behind its length
	packed bool   // text is compressed
	worded bool   // text starts with its words, and has only what those leave out
}

func (c *memoCoding) size() int { return len(c.text) + c.extra.len()/8 }

// codeMemos fills c. In verbatim coding, digits stay in their templates.
func (e *encoder) codeMemos(c *memoCoding, entries []entry.Entry, m *Model, verbatim bool) {
	c.extra.reset()
	c.extra.putBool(verbatim)
	defer clear(e.templates)
	e.text = e.text[:0]
	column, total := e.columns[memoColumn][:len(entries)], 0
	for i := range entries {
		if entries[i].Memo == "" {
			column[i] = memoNone
			continue
		}
		e.memo, e.numbers = append(e.memo[:0], entries[i].Memo...), e.numbers[:0]
		template := e.memo
		total += len(template)
		if !verbatim {
			numbersIn(template, func(digits []byte) {
				e.numbers = append(e.numbers, packedNumber{zero(digits), digitBits(len(digits))})
			})
		}
		place, known := m.templatePlaces[string(template)]
		if !known {
			place, known = e.templates[string(template)]
		}
		switch {
		case !known:
			e.templates[string(template)] = len(m.templates) + len(e.templates)
			column[i], e.text = memoFresh, wire.Bytes(e.text, template)
		case place < memoFar-memoNear:
			column[i] = memoNear + byte(place)
		default:
			column[i] = memoFar + c.extra.putNumber(uint64(place-(memoFar-memoNear)))
		}
		for _, n := range e.numbers {
			c.extra.put(n.value, n.bits)
		}
	}
	if total > maxMemoTotal {
		panic("block: memos are far longer than an entry allows")
	}
	e.putText(c, m)
}

type packedNumber struct {
	value uint64
	bits  uint
}

// putMemos returns the coding whose text belongs in the block.
func (e *encoder) putMemos(entries []entry.Entry, m *Model) *memoCoding {
	const sampleSize = 256
	c, sample, verbatim := &e.memos, entries[:min(len(entries), sampleSize)], false
	e.codeMemos(c, sample, m, false)
	// Dates and serial numbers are predictable, and compress better if they stay in the text.
	// Try that once digits cost a byte an entry.
	trial := c.extra.len() > 8*len(sample) && len(sample) > 1
	if trial {
		size := c.size()
		e.codeMemos(c, sample, m, true)
		verbatim = c.size() < size
	}
	if len(sample) < len(entries) || trial && !verbatim {
		e.codeMemos(c, entries, m, verbatim)
	}
	e.extra.putAll(&c.extra)
	return c
}

// takeMemos joins the memos in d.memos, and says whose they are.
func (d *decoder) takeMemos(n int, m *Model, text []byte) []memoEnd {
	verbatim := d.takeBool()
	fresh := wire.Reader{Rest: text}
	d.templates = d.templates[:0] // the block's own
	known := uint64(len(m.templates))
	column := d.columns[memoColumn][:n]
	places := placesFrom(&d.places, column, memoNone+1)
	memos, ends := d.memos[:0], d.memoEnds[:len(places)]
	for i, at := range places {
		s := column[at]
		place := uint64(s - memoNear)
		if s == memoFresh {
			place, d.templates = known+uint64(len(d.templates)), append(d.templates, fresh.Bytes())
		} else if s >= memoFar {
			place = memoFar - memoNear + d.takeNumber(s-memoFar)
		}
		templates := m.templates
		if place >= known {
			templates, place = d.templates, place-known
		}
		if place >= uint64(len(templates)) || len(memos)+len(templates[place]) > maxMemoTotal {
			d.failed = true
			return nil
		}
		start := len(memos)
		memos = append(memos, templates[place]...)
		if !verbatim {
			numbersIn(memos[start:], func(digits []byte) {
				spell(digits, d.take(digitBits(len(digits))))
			})
		}
		ends[i] = memoEnd{int32(at), int32(len(memos))}
	}
	d.failed = d.failed || fresh.Close() != nil
	d.memos = memos
	clear(d.templates) // a pooled decoder must not pin its input
	return ends
}

// memoEnd says where in the block's one string an entry's memo ends.
type memoEnd struct{ entry, end int32 }

// fitHeaders reports whether the canonical encoding can give every memo's length.
func fitHeaders(memos []memoEnd) bool {
	start := int32(0)
	for _, m := range memos {
		if m.end-start > math.MaxUint16 {
			return false
		}
		start = m.end
	}
	return true
}
