//go:build !amd64 || purego

package history

import "meridian.example/meridian/internal/base/entry"

// fetch brings the moves' rows into the cache. In a loop this tight, many more misses overlap than
// in apply. If it were inlined, the compiler would drop the unused result, and the loads with it.
//
//go:noinline
func fetch(moves []move, all []sums, remoteIn []entry.Amount) (sum uint64) {
	for i := range moves {
		m := &moves[i]
		sum += all[m.from].in + all[m.to].in + uint64(remoteIn[m.remote])
	}
	return sum
}
