//go:build !race

package longtest

// raced says that the race detector is on. It keeps a shadow of all memory, even of what is never touched.
const raced = false
