package history

import "unsafe"

// Bytes is the memory that the sums have grown to.
func (l *Lister) Bytes() int64 {
	bytes := capacity(l.sums) + capacity(l.remoteIn) + capacity(l.began) + l.lists[0].bytes() + l.lists[1].bytes()
	for _, s := range l.scratch {
		bytes += s.bytes()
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
	return f.lister.Bytes(), merge
}

func capacity[S ~[]T, T any](s S) int64 { return int64(cap(s)) * int64(unsafe.Sizeof(s[0])) }
