package payrun

import "sync"

// partRows is about a third of a millisecond's work, which is worth waking a thread for.
const partRows = 1024

// inParts calls work with ranges that together make 0 to n, side by side.
func inParts(n int, work func(first, end int)) {
	var working sync.WaitGroup
	for first := partRows; first < n; first += partRows {
		working.Go(func() { work(first, min(first+partRows, n)) })
	}
	work(0, min(partRows, n))
	working.Wait()
}

// eachOf calls work with 0 to n-1, in parts.
func eachOf(n int, work func(i int)) {
	inParts(n, func(first, end int) {
		for i := first; i < end; i++ {
			work(i)
		}
	})
}
