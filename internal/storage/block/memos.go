package block

import (
	"bytes"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/memotext"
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

// memoCoding is a block's memos, apart from their column.
type memoCoding struct {
	extra  entropy.Writer
	text   []byte // fresh templates, each behind its length
	packed bool   // text is compressed
	worded bool   // text starts with its words, and has only what those leave out
}

func (c *memoCoding) size() int { return len(c.text) + c.extra.Len()/8 }

// codeMemos fills c. In verbatim coding, digits stay in their templates.
func (e *encoder) codeMemos(c *memoCoding, entries []entry.Entry, m *Model, verbatim bool) {
	c.extra.Reset()
	c.extra.PutBool(verbatim)
	defer clear(e.templates)
	e.text, e.lastTemplate = e.text[:0], e.lastTemplate[:0]
	var place int // of lastTemplate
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
			memotext.NumbersIn(template, func(digits []byte) {
				e.numbers = append(e.numbers, packedNumber{memotext.Zero(digits), memotext.DigitBits(len(digits))})
			})
		}
		known := bytes.Equal(template, e.lastTemplate) // as in a sheet's rows
		if !known {
			e.memo, e.lastTemplate = e.lastTemplate, template
			if place, known = m.TemplatePlaces[string(template)]; !known {
				place, known = e.templates[string(template)]
			}
		}
		switch {
		case !known:
			place = len(m.templates) + len(e.templates)
			e.templates[string(template)] = place
			column[i], e.text = memoFresh, wire.Bytes(e.text, template)
		case place < memoFar-memoNear:
			column[i] = memoNear + byte(place)
		default:
			column[i] = memoFar + c.extra.PutNumber(uint64(place-(memoFar-memoNear)))
		}
		for _, n := range e.numbers {
			c.extra.Put(n.value, n.bits)
		}
	}
	if total > memotext.MaxTotal {
		panic("block: memos are far longer than an entry allows")
	}
	e.putText(c, m)
}

type packedNumber struct {
	value uint64
	bits  uint
}

// roomForText empties a scratch buffer, and makes it large enough in one step. A block of long memos has megabytes
// of text, and a buffer that grows to that by appending leaves four times as much garbage.
func roomForText(buf []byte, size int) []byte {
	const muchText = 256 << 10 // 64 bytes an entry, which ordinary memos stay under
	if size > muchText {
		memory.AwaitCollector()
	}
	return slices.Grow(buf[:0], size)
}

// putMemos returns the coding whose text belongs in the block.
func (e *encoder) putMemos(entries []entry.Entry, m *Model) *memoCoding {
	const sampleSize = 256
	size := 0
	for i := range entries {
		size += len(entries[i].Memo)
	}
	e.text = roomForText(e.text, size+2*len(entries))
	c, sample, verbatim := &e.memos, entries[:min(len(entries), sampleSize)], false
	e.codeMemos(c, sample, m, false)
	// Dates and serial numbers are predictable, and compress better if they stay in the text.
	// Try that once digits cost a byte an entry.
	trial := c.extra.Len() > 8*len(sample) && len(sample) > 1
	if trial {
		size := c.size()
		e.codeMemos(c, sample, m, true)
		verbatim = c.size() < size
	}
	if len(sample) < len(entries) || trial && !verbatim {
		e.codeMemos(c, entries, m, verbatim)
	}
	e.extra.PutAll(&c.extra)
	return c
}

// takeMemos leaves the first n memos of the column in d.memos.
func (d *decoder) takeMemos(n int, text []byte) {
	m, verbatim := d.model, d.TakeBool()
	defer func() { clear(d.templates) }() // a pooled decoder must not pin its input
	fresh := wire.Reader{Rest: text}
	d.templates = d.templates[:0] // the block's own
	known := uint64(len(m.templates))
	column := d.columns[memoColumn][:n]
	places := entropy.PlacesFrom(&d.places, column, memoNone+1)
	memos, ends := roomForText(d.memos.Text, len(text)), slices.Grow(d.memos.Ends[:0], len(places))[:len(places)]
	for i, at := range places {
		s := column[at]
		place := uint64(s - memoNear)
		if s == memoFresh {
			place, d.templates = known+uint64(len(d.templates)), append(d.templates, fresh.Bytes())
		} else if s >= memoFar {
			place = memoFar - memoNear + d.TakeNumber(s-memoFar)
		}
		templates := m.templates
		if place >= known {
			templates, place = d.templates, place-known
		}
		if place >= uint64(len(templates)) || len(memos)+len(templates[place]) > memotext.MaxTotal {
			d.Failed = true
			return
		}
		start := len(memos)
		memos = append(memos, templates[place]...)
		if !verbatim {
			memotext.NumbersIn(memos[start:], func(digits []byte) {
				memotext.Spell(digits, d.Take(memotext.DigitBits(len(digits))))
			})
		}
		ends[i] = memotext.End{Entry: int32(at), End: int32(len(memos))}
	}
	d.Failed = d.Failed || fresh.Err() != nil || n == d.spelled && fresh.Close() != nil
	d.memos = memotext.List{Text: memos, Ends: ends}
}

// putText codes the fresh templates in e.text.
func (e *encoder) putText(c *memoCoding, m *Model) {
	text := e.text
	c.text = c.text[:0]
	if c.worded = e.format >= Format2 && e.words.Encode(text, m.wordPlaces); c.worded {
		c.text, text = e.words.AppendTo(c.text), e.words.Text
	}
	c.text, c.packed = memotext.Pack(c.text, text)
}

// takeText gives the fresh templates.
func (d *decoder) takeText() []byte {
	h, m := &d.header, d.model
	r := wire.Reader{Rest: h.text}
	var words []byte
	if h.worded {
		words = r.Bytes()
	}
	text := r.Rest
	if h.packed {
		var err error
		if d.unpacked, err = memotext.Unpack(d.unpacked, text); err != nil {
			d.Failed = true
		}
		text = d.unpacked
	}
	if h.worded && !d.Failed {
		d.Failed = !d.words.Decode(words, text, m.words)
		text = d.words.Text
	}
	return text
}
