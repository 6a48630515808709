package payrun

import (
	"strings"

	"meridian.example/meridian/internal/sheet"
)

// Memos are the same if they differ only in letter case, spaces and the leading zeros of their numbers. No one
// spelling can stand for all such memos: 2027 03 is both 2027 3 and 202703, but those two are not the same.

// bareMemo is a memo without its letter case, spaces and zeros. Memos that are the same share it, and so do some others.
func bareMemo(memo string) string {
	return strings.Map(func(r rune) rune {
		if r == ' ' || r == '0' {
			return -1
		}
		return r
	}, sheet.Identity(memo))
}

// leadingZero reports whether the byte at i is a zero that its number could do without.
func leadingZero(text string, i int) bool {
	isDigit := func(i int) bool { return 0 <= i && i < len(text) && '0' <= text[i] && text[i] <= '9' }
	return text[i] == '0' && isDigit(i+1) && !isDigit(len(strings.TrimRight(text[:i], "0"))-1)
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
	a, b = sheet.Identity(a), sheet.Identity(b)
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

// reservedMemos gives the spellings under which a payment is reserved: with a space between digits taken
// to part two numbers, and to group one. For most memos they are equal.
func reservedMemos(memo string) (parted, grouped string) {
	shorten := func(text string) string {
		kept := make([]byte, 0, len(text))
		for i := range len(text) {
			if text[i] != ' ' && !leadingZero(text, i) {
				kept = append(kept, text[i])
			}
		}
		return string(kept)
	}
	text := sheet.Identity(memo)
	if parted = shorten(text); !strings.Contains(text, " 0") && !strings.Contains(text, "0 ") {
		return parted, parted
	}
	return parted, shorten(strings.ReplaceAll(text, " ", ""))
}
