package history

import "unsafe"

// Bytes is the memory that the sums have grown to.
func (fs *Flows) Bytes() int64 {
	return capacity(fs.sums) + capacity(fs.remoteIn) + capacity(fs.began) + capacity(fs.list) + capacity(fs.earlier) + fs.moves.bytes()
}

const (
	// Buffers for up to alwaysKept flows or moves take a few megabytes.
	alwaysKept = 1 << 16
	// Larger ones are dropped after smallSteps that needed under an eighth of them. With fewer, a catch-up that comes in bursts would keep making them anew.
	smallSteps = 64
)

// shrinkAfter follows a Take that needed so many flows or moves. What a catch-up has taken would otherwise be kept from the callers for ever.
func (fs *Flows) shrinkAfter(needed int) {
	fs.largest = max(fs.largest, needed)
	if fs.smallTakes++; fs.largest <= alwaysKept || needed > fs.largest/8 {
		fs.smallTakes = 0
	} else if fs.smallTakes == smallSteps {
		fs.list, fs.earlier, fs.moves, fs.largest = nil, nil, moves{parallel: fs.moves.parallel}, 0
	}
}

func (ms *moves) bytes() int64 {
	bytes, all := capacity(ms.open), ms.segments[:cap(ms.segments)]
	for i := range all {
		bytes += capacity(all[i].moves)
	}
	for _, accounts := range &ms.shards {
		bytes += capacity(accounts)
	}
	return bytes
}

// Bytes gives the memory of the sums, and that of the entries on their way through the merge. It is called between steps.
func (f *Finalizer) Bytes() (sums, merge int64) {
	for i := range f.hashing.ring {
		merge += capacity(f.hashing.ring[i].entries)
	}
	if f.merge != nil {
		for i := range f.merge.cursors {
			if f.merge.cursors[i].next != nil {
				merge += 2 * blocksInAll * bytesPerBlock / int64(len(f.merge.cursors))
			}
		}
	}
	return f.flows.Bytes() + capacity(f.moved), merge
}

func capacity[S ~[]T, T any](s S) int64 { return int64(cap(s)) * int64(unsafe.Sizeof(s[0])) }
