package detaillog

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

const (
	// mostWords keeps a word's index shorter than two letters.
	mostWords = 1024
	wordSlots = 2 * mostWords
	// shortestWord counts its space. A shorter one costs less in letters.
	shortestWord = 3
)

// wordList has the first different words of the texts that were spelled out. A word has no digits, so the memory keeps it as it was.
type wordList struct {
	list []span
	// slots is a hash table of indexes from 1. It is nil until there is a word.
	slots []uint16
}

func (l *wordList) reset() {
	if len(l.list) > 0 {
		l.list = l.list[:0]
		clear(l.slots)
	}
}

var letters = func() (is [256]bool) {
	for b := range is {
		is[b] = byte(b)|otherCase-'a' < 26 || b >= 0x80
	}
	return is
}()

func isLetter(b byte) bool { return letters[b] }

// wordAt gives the word that begins at i, with a space if one follows, or nil.
func wordAt(text []byte, i int) []byte {
	if i > 0 && isLetter(text[i-1]) {
		return nil
	}
	end := i
	for end < len(text) && isLetter(text[end]) {
		end++
	}
	if end > i && end < len(text) && text[end] == ' ' {
		end++
	}
	if end-i < shortestWord {
		return nil
	}
	return text[i:end]
}

// find gives a word's index, or else -1 and the slot where it belongs.
func (l *wordList) find(memory, word []byte) (index, slot int) {
	for slot = int(xxh3.Hash(word) % wordSlots); l.slots != nil && l.slots[slot] != 0; slot = (slot + 1) % wordSlots {
		if index := int(l.slots[slot]) - 1; bytes.Equal(l.list[index].in(memory), word) {
			return index, slot
		}
	}
	return -1, slot
}

// learn adds the new words of a text.
func (l *wordList) learn(memory []byte, of span) {
	text := of.in(memory)
	for i := 0; i < len(text) && len(l.list) < mostWords; i++ {
		word := wordAt(text, i)
		if word == nil {
			continue
		}
		if index, slot := l.find(memory, word); index < 0 {
			if l.slots == nil {
				l.slots = make([]uint16, wordSlots)
			}
			l.list = append(l.list, span{of.start + int32(i), of.start + int32(i+len(word))})
			l.slots[slot] = uint16(len(l.list))
		}
		i += len(word) - 1
	}
}
