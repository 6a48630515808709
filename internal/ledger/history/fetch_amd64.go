//go:build !purego

package history

import "meridian.example/meridian/internal/base/entry"

// fetch starts to bring the moves' rows into the cache, and doesn't wait for them as a load would.
//
//go:noescape
func fetch(moves []move, all []sums, remoteIn []entry.Amount)
