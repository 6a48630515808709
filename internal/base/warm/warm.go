// Package warm asks the processor to fetch memory that will soon be used.
//
// A load that misses the cache holds up all that follows it. A hint doesn't, so a
// loop that gives one for a later item does its own work meanwhile (journal/wake-ups.md).
package warm

import "unsafe"

// At starts to fetch the cache line in which *p begins. It reads nothing, so p may be nil.
func At[T any](p *T) { prefetch(unsafe.Pointer(p)) }
