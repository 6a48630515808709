package disk

import (
	"strconv"
	"strings"
)

// Rewritten is the name of a file's nth replacement. The bytes that a snapshot lists must
// never change, so a file is never truncated: the part to keep is copied to a new name.
func Rewritten(name string, n uint64) string {
	if n == 0 {
		return name
	}
	return name + "." + strconv.FormatUint(n, 10)
}

// Rewrites gives the n of a name that Rewritten made.
func Rewrites(name string) uint64 {
	_, suffix, _ := strings.Cut(name, ".")
	n, _ := strconv.ParseUint(suffix, 10, 64) // a name without one is the first
	return n
}
