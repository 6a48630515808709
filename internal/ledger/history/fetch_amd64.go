//go:build !purego

package history

// fetch starts to bring the moves' rows into the cache, and doesn't wait for them as a load would.
//
//go:noescape
func fetch(moves []move, all []sums, remoteIn []uint64)
