package detaillog

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/memotext"
)

// Most references differ from an earlier one only in their digits. Such a text is coded as that earlier one, its template,
// and its numbers. Any other is spelled out, and becomes a template.

// mostTemplates is how many a coder remembers. More would make the search slower, and each mention longer.
const mostTemplates = 126

// What a text's first symbol says.
const (
	noText = iota
	freshText
	firstTemplate
)

// textCoder has what both ends know of one field's texts so far.
type textCoder struct {
	// memory has each text that was spelled out, with the digits that it had last.
	memory    []byte
	templates []span
	// shapes is by template, and only an encoder has it. fresh counts the texts that were spelled out.
	shapes  []uint32
	fresh   int
	words   wordList
	scratch []byte
	trial   entropy.Writer
}

// span is a part of a textCoder's memory.
type span struct{ start, end int32 }

func (s span) in(memory []byte) []byte { return memory[s.start:s.end] }

func (c *textCoder) reset() {
	c.memory, c.templates, c.shapes, c.fresh = c.memory[:0], c.templates[:0], c.shapes[:0], 0
	c.words.reset()
}

func (c *textCoder) symbols() uint64 { return firstTemplate + uint64(len(c.templates)) }

// put codes a text. echo is the last number of the record that has changed, since a payment's text often repeats the one in its id.
func (c *textCoder) put(w *entropy.Writer, text string, echo *uint64) {
	if text == "" {
		w.PutBelow(noText, c.symbols())
		return
	}
	shape := c.shapeOf(text)
	if i := slices.Index(c.shapes, shape); i >= 0 && sameButForDigits(c.templates[i].in(c.memory), text) {
		w.PutBelow(firstTemplate+uint64(i), c.symbols())
		putNumbers(w, c.templates[i].in(c.memory), text, echo)
		return
	}
	w.PutBelow(freshText, c.symbols())
	start := len(c.memory)
	c.memory = append(c.memory, text...)
	if i := c.learn(start, c.spell(w, c.memory[start:])); i == len(c.shapes) {
		c.shapes = append(c.shapes, shape)
	} else {
		c.shapes[i] = shape
	}
}

// take reads what put wrote. The text is valid until the next call.
func (c *textCoder) take(r *entropy.Reader, echo *uint64) []byte {
	switch symbol := r.TakeBelow(c.symbols()); symbol {
	case noText:
		return nil
	case freshText:
		start := len(c.memory)
		c.read(r)
		c.learn(start, true)
		return c.memory[start:]
	default:
		template := c.templates[symbol-firstTemplate].in(c.memory)
		takeNumbers(r, template, echo)
		return template
	}
}

// learn makes the memory from start on a template, in place of the oldest if there is no room, and gives its index.
func (c *textCoder) learn(start int, newWords bool) int {
	i, text := c.fresh%mostTemplates, span{int32(start), int32(len(c.memory))}
	if c.fresh++; i == len(c.templates) {
		c.templates = append(c.templates, text)
	}
	if c.templates[i] = text; newWords {
		c.words.learn(c.memory, text)
	}
	return i
}

func (c *textCoder) shapeOf(text string) uint32 {
	c.scratch = append(c.scratch[:0], text...)
	shape := c.scratch
	for i, b := range shape {
		if memotext.IsDigit(b) {
			b = '0'
		}
		shape[i] = b
	}
	return uint32(xxh3.Hash(shape))
}

func sameButForDigits(template []byte, text string) bool {
	if len(template) != len(text) {
		return false
	}
	for i, b := range template {
		if b != text[i] && (!memotext.IsDigit(b) || !memotext.IsDigit(text[i])) {
			return false
		}
	}
	return true
}

// putNumbers codes each of a text's numbers against the template's, and leaves them in the template. A number
// is 0 if it is the same, 10 and its digits, 110 and how far it has risen, or 111 if it is the echo.
func putNumbers(w *entropy.Writer, template []byte, text string, echo *uint64) {
	for i := memotext.NextDigit(template, 0); i < len(template); {
		was, digits := memotext.NumberAt(template[i:])
		now, _ := memotext.NumberAt(text[i:])
		switch width := memotext.DigitBits(digits); {
		case now == was:
			w.Put(0, 1)
		case now == *echo:
			w.Put(0b111, 3)
		case now > was && uint(2*bits.Len64(now-was)) < width:
			w.Put(0b011, 3)
			w.PutSmall(now - was - 1)
		default:
			w.Put(0b01, 2)
			w.Put(now, width)
		}
		if now != was {
			*echo = now
			copy(template[i:i+digits], text[i:])
		}
		i = memotext.NextDigit(template, i+digits)
	}
}

func takeNumbers(r *entropy.Reader, template []byte, echo *uint64) {
	for i := memotext.NextDigit(template, 0); i < len(template); {
		end := memotext.NumberEnd(template, i)
		if digits := template[i:end]; r.TakeBool() {
			if !r.TakeBool() {
				*echo = r.Take(memotext.DigitBits(len(digits)))
			} else if !r.TakeBool() {
				*echo = memotext.Zero(digits) + 1 + r.TakeSmall(1<<30)
			}
			memotext.Spell(digits, *echo)
		}
		i = memotext.NextDigit(template, end)
	}
}
