package request

// This file only replays logs of earlier formats, or raises their state.

// sameNameInFormat1 compares names as the release that wrote version 1 commands did: whatever their letter case,
// spacing or composition, by the tables of Unicode 15.0. Later commands carry the leader's verdict (R13).
func sameNameInFormat1(a, b string) bool {
	return a == b || foldAsUnicode15(singleSpaced(a)) == foldAsUnicode15(singleSpaced(b))
}
