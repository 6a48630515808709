package request

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
)

// foldEverything hashes what f makes of every character: alone, after a letter, and between combining marks.
func foldEverything(f func(string) string) string {
	h := sha256.New()
	for r := range rune(unicode.MaxRune + 1) {
		if utf8.ValidRune(r) && (r < 0x40000 || r>>16 == 0xE) { // the other planes are empty or private
			c := string(r)
			h.Write([]byte(f(singleSpaced(c + " A" + c + "\u0301" + c + "\u0323e"))))
		}
	}
	return fmt.Sprintf("%x", h.Sum(nil)[:8])
}

// From Go 1.27 on, golang.org/x/text has the tables of Unicode 17.
func TestFormat1FoldsNamesAlikeInEveryBuild(t *testing.T) {
	const released = "237a071f3caaad08" // from fold, with the tables of Unicode 15.0
	if got := foldEverything(foldAsUnicode15); got != released {
		t.Errorf("with Unicode %s, version 1 logs would replay with other verdicts: got %s, want %s", cases.UnicodeVersion, got, released)
	}
	if same := foldEverything(Fold) == released; same != (cases.UnicodeVersion == "15.0.0") {
		t.Errorf("the tables of Unicode %s fold as those of 15.0 do: %v", cases.UnicodeVersion, same)
	}
	if sameNameInFormat1("Ba\u0264a", "BA\uA7CBA") || !sameNameInFormat1("Cafe\u0301  \uA7CB", "CAFÉ \uA7CB") {
		t.Error("a letter from after Unicode 15.0 must match only itself")
	}
}
