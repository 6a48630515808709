package memotext

import (
	"bytes"
	"iter"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/entropy"
)

// WordCoder codes a block's fresh templates as words of the model. It leaves other words as
// text, and also whole templates that have few known words.
type WordCoder struct {
	entropy.Channel
	Text   []byte // what Encode leaves, or what Decode gives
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

// WordsOf splits a template at its spaces.
func WordsOf(template []byte) iter.Seq[[]byte] { return bytes.SplitSeq(template, space) }

// Encode reports whether words are worth using, given the places of the model's.
func (c *WordCoder) Encode(templates []byte, places map[string]int) bool {
	if len(places) == 0 || len(templates) < minPacked {
		return false
	}
	c.StartEncoding(wordContexts)
	c.Text = c.Text[:0]
	count := 0
	for r := (wire.Reader{Rest: templates}); len(r.Rest) > 0; r.Bytes() {
		count++
	}
	c.Number(wordCounts, uint64(count))
	for r := (wire.Reader{Rest: templates}); len(r.Rest) > 0; {
		c.encodeTemplate(r.Bytes(), places)
	}
	return 8*len(c.Text) < 7*len(templates)
}

func (c *WordCoder) encodeTemplate(template []byte, places map[string]int) {
	c.places = c.places[:0]
	known := 0
	for word := range WordsOf(template) {
		place, ok := places[string(word)]
		if ok {
			place, known = place+1, known+len(word)+1
		}
		c.places = append(c.places, place)
	}
	if 2*known <= len(template) {
		c.Number(wordCounts, 0)
		c.Text = wire.Bytes(c.Text, template)
		return
	}
	c.Number(wordCounts, uint64(len(c.places)))
	for i, place := range c.places {
		var word []byte
		if word, template, _ = bytes.Cut(template, space); c.Number(wordFirst+min(i, 1), uint64(place)) == 0 {
			c.Text = wire.Bytes(c.Text, word)
		}
	}
}

// Decode takes the words and the text that Encode left, and reports whether they are valid.
func (c *WordCoder) Decode(words, text []byte, known [][]byte) bool {
	c.StartDecoding(wordContexts, words)
	c.Text = c.Text[:0]
	left := wire.Reader{Rest: text}
	for range c.Index(c.Number(wordCounts, 0), entropy.MaxColumn+1) {
		count := c.Index(c.Number(wordCounts, 0), MaxTotal/entropy.MaxColumn)
		if c.joined = c.joined[:0]; count == 0 {
			c.joined = append(c.joined, left.Bytes()...)
		}
		for i := range count {
			if i > 0 {
				c.joined = append(c.joined, ' ')
			}
			if place := c.Index(c.Number(wordFirst+min(i, 1), 0), len(known)+1); place > 0 {
				c.joined = append(c.joined, known[place-1]...)
			} else {
				c.joined = append(c.joined, left.Bytes()...)
			}
		}
		if c.Text = wire.Bytes(c.Text, c.joined); len(c.Text) > maxText {
			return false
		}
	}
	return c.Finished() && left.Close() == nil
}
