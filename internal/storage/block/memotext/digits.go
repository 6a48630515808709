// Package memotext has what the codec knows of memos as text: the numbers in them, their words, which
// texts are common, and how to pack the rest.
package memotext

import (
	"encoding/binary"
	"math/bits"
)

// MaxDigits is the most digits in one number, which then fits in one load of bits.
const MaxDigits = 16

// PowersOfTen is indexed by a count of digits.
var PowersOfTen = func() (p [MaxDigits + 1]uint64) {
	p[0] = 1
	for i := range MaxDigits {
		p[i+1] = 10 * p[i]
	}
	return p
}()

// IsDigit knows only the digits of ASCII.
func IsDigit(c byte) bool { return c-'0' < 10 }

// DigitBits is how many bits hold any number of so many digits.
func DigitBits(digits int) uint { return uint(bits.Len64(PowersOfTen[digits] - 1)) }

// NextDigit gives the index of the first digit from i on, or else the text's length.
func NextDigit(text []byte, i int) int {
	const each = 0x0101_0101_0101_0101
	for ; i+8 <= len(text); i += 8 {
		eight := binary.LittleEndian.Uint64(text[i:]) ^ '0'*each // digits are now below 10
		if digits := ^(eight&(127*each) + (128-10)*each | eight) & (128 * each); digits != 0 {
			return i + bits.TrailingZeros64(digits)/8
		}
	}
	for i < len(text) && !IsDigit(text[i]) {
		i++
	}
	return i
}

// NumberEnd gives the end of the run of at most MaxDigits digits that starts at i.
func NumberEnd(text []byte, i int) int {
	for end := min(len(text), i+MaxDigits); i < end && IsDigit(text[i]); {
		i++
	}
	return i
}

// NumbersIn calls f with each run of at most MaxDigits digits.
func NumbersIn(text []byte, f func(digits []byte)) {
	for i := NextDigit(text, 0); i < len(text); {
		end := NumberEnd(text, i)
		f(text[i:end])
		i = NextDigit(text, end)
	}
}

// Zero turns digits into zeros and returns the number that they were.
func Zero(digits []byte) (number uint64) {
	for i, c := range digits {
		number, digits[i] = 10*number+uint64(c-'0'), '0'
	}
	return number
}

// Spell undoes zero.
func Spell(digits []byte, number uint64) {
	for j := len(digits) - 1; j >= 0; j-- {
		digits[j], number = '0'+byte(number%10), number/10
	}
}

// NumberAt reads the run of digits that starts a text.
func NumberAt[T string | []byte](text T) (value uint64, digits int) {
	for ; digits < min(len(text), MaxDigits) && IsDigit(text[digits]); digits++ {
		value = 10*value + uint64(text[digits]-'0')
	}
	return value, digits
}

// Shape is a hash that is the same for texts that differ only in their numbers. It is never 0.
func Shape(text string) uint16 {
	var hash uint32
	var before byte
	for i := range len(text) {
		c, next := text[i], hash
		if IsDigit(c) {
			c = '0'
		}
		if hash = hash*31 + uint32(c); (c^'0')|(before^'0') == 0 {
			hash = next
		}
		before = c
	}
	return uint16(hash*0x9E3779B1>>16) | 1
}
