package block

import (
	"bytes"

	"meridian.example/meridian/internal/base/wire"
)

// wordCoder codes a block's fresh templates as words of the model. It leaves other words as
// text, and also whole templates that have few known words.
type wordCoder struct {
	channel
	text   []byte // what encode leaves, or what decode gives
	places []int  // of one template's words, from 1, or 0
	joined []byte
}

const (
	wordCounts = iota // of templates, then of each one's words; 0 leaves a template as text
	wordFirst         // a word's place from 1; 0 leaves it as text
	wordLater
	wordContexts
)

var space = []byte(" ")

// encode reports whether words are worth using.
func (c *wordCoder) encode(templates []byte, m *Model) bool {
	if len(m.words) == 0 || len(templates) < minPacked {
		return false
	}
	c.startEncoding(wordContexts)
	c.text = c.text[:0]
	count := 0
	for r := (wire.Reader{Rest: templates}); len(r.Rest) > 0; r.Bytes() {
		count++
	}
	c.number(wordCounts, uint64(count))
	for r := (wire.Reader{Rest: templates}); len(r.Rest) > 0; {
		c.encodeTemplate(r.Bytes(), m)
	}
	return 8*len(c.text) < 7*len(templates)
}

func (c *wordCoder) encodeTemplate(template []byte, m *Model) {
	c.places = c.places[:0]
	known := 0
	for word := range bytes.SplitSeq(template, space) {
		place, ok := m.wordPlaces[string(word)]
		if ok {
			place, known = place+1, known+len(word)+1
		}
		c.places = append(c.places, place)
	}
	if 2*known <= len(template) {
		c.number(wordCounts, 0)
		c.text = wire.Bytes(c.text, template)
		return
	}
	c.number(wordCounts, uint64(len(c.places)))
	for i, place := range c.places {
		var word []byte
		if word, template, _ = bytes.Cut(template, space); c.number(wordFirst+min(i, 1), uint64(place)) == 0 {
			c.text = wire.Bytes(c.text, word)
		}
	}
}

// decode takes the words and the text that encode left, and reports whether they are valid.
func (c *wordCoder) decode(words, text []byte, m *Model) bool {
	c.startDecoding(wordContexts, words)
	c.text = c.text[:0]
	left := wire.Reader{Rest: text}
	for range c.index(c.number(wordCounts, 0), Size+1) {
		count := c.index(c.number(wordCounts, 0), maxMemoTotal/Size)
		if c.joined = c.joined[:0]; count == 0 {
			c.joined = append(c.joined, left.Bytes()...)
		}
		for i := range count {
			if i > 0 {
				c.joined = append(c.joined, ' ')
			}
			if place := c.index(c.number(wordFirst+min(i, 1), 0), len(m.words)+1); place > 0 {
				c.joined = append(c.joined, m.words[place-1]...)
			} else {
				c.joined = append(c.joined, left.Bytes()...)
			}
		}
		if c.text = wire.Bytes(c.text, c.joined); len(c.text) > maxText {
			return false
		}
	}
	return c.finished() && left.Close() == nil
}
