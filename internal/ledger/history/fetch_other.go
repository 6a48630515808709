//go:build !amd64 || purego

package history

// fetch brings the moves' rows into the cache. In a loop this tight, many more misses overlap than
// in apply. If it were inlined, the compiler would drop the unused result, and the loads with it.
//
//go:noinline
func fetch(moves []move, all []sums, remoteIn []uint64) (sum uint64) {
	for i := range moves {
		m := &moves[i]
		sum += all[m.from].in + all[m.to].in + remoteIn[m.remote]
	}
	return sum
}
