package payrun

import (
	"strings"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

// Memos are the same if they differ only in letter case, spaces and the leading zeros of their numbers. No one
// spelling can stand for all such memos: 2027 03 is both 2027 3 and 202703, but those two are not the same.

// caseless also makes one letter of the Turkish i with and without its dot, since I is the capital of either.
func caseless(memo string) string { return ledger.OneI(sheet.Identity(memo)) }

// bareMemo is a memo without its letter case, spaces and zeros. Memos that are the same share it, and so do some others.
func bareMemo(memo string) string {
	return strings.Map(func(r rune) rune {
		if r == ' ' || r == '0' {
			return -1
		}
		return r
	}, caseless(memo))
}

// leadingZero reports whether the byte at i is a zero that its number could do without.
func leadingZero(text string, i int) bool {
	return text[i] == '0' && digitAt(text, i+1) && !digitAt(text, len(strings.TrimRight(text[:i], "0"))-1)
}

func digitAt(text string, i int) bool {
	return 0 <= i && i < len(text) && '0' <= text[i] && text[i] <= '9'
}

// zeros counts those from a place up to the next byte of the bare memo: how many must stay, and how many there are.
func zeros(text string, from int) (needed, all, next int) {
	for next = from; next < len(text) && (text[next] == '0' || text[next] == ' '); next++ {
		if text[next] == '0' {
			if all++; !leadingZero(text, next) {
				needed++
			}
		}
	}
	return needed, all, next
}

// sameMemo reports whether two memos become equal by losing their letter case, their spaces and some of their leading zeros.
func sameMemo(a, b string) bool {
	a, b = caseless(a), caseless(b)
	for i, j := 0, 0; ; i, j = i+1, j+1 {
		var neededA, allA, neededB, allB int
		neededA, allA, i = zeros(a, i)
		neededB, allB, j = zeros(b, j)
		switch {
		case neededA > allB || neededB > allA:
			return false
		case i == len(a) || j == len(b):
			return i == len(a) && j == len(b)
		case a[i] != b[j]:
			return false
		}
	}
}

// zeroSums is how many values a sum of a memo's zeros can have, and so bounds a payment's reservations. It is a prime of which 3 is
// a primitive root, so each of 30 places in a row has a weight of its own.
const zeroSums = 31

// zeroPatterns stands for all the ways to write a memo without spaces and with fewer leading zeros. It has a bit for each one's sum of
// zeros, weighted by their places in the bare memo. Memos that are the same share a way, and so a bit. Most memos have only one.
func zeroPatterns(memo string) (sums uint32) {
	text := caseless(memo)
	sums = 1
	for i, weight := 0, 1; i <= len(text); weight = weight * 3 % zeroSums {
		least, most, next := zeros(text, i)
		if !digitAt(text, i-1) { // these zeros lead a number, or are a zero themselves, however many there are
			if least = min(most, 1); digitAt(text, next) {
				least = 0
			}
			most = least
		}
		var more uint32
		for count := least; count <= most; count++ {
			by := count * weight % zeroSums
			more |= sums<<by | sums>>(zeroSums-by)
		}
		sums, i = more&(1<<zeroSums-1), next+1
	}
	return sums
}
