package vault

// mostPieces is how many small extents the end of a growing file may have before some are merged. With 8, a file that grows
// in a thousand steps for each full extent is sent about five times over, and has at most 8 such lines in a manifest.
const mostPieces = 8

// A cut is the next bytes of a file that are to be one extent.
type cut struct {
	size  int64
	place shard
	// old has the base's extents with which it begins.
	old []extent
}

// asBefore reports whether the base has this very extent, if the file's bytes are the same.
func (c *cut) asBefore() bool {
	return len(c.old) == 1 && c.old[0].Size == c.size && c.old[0].shard() == c.place
}

// cutting says how to cut one file.
type cutting struct {
	extentBytes int64
	// home is the place of extents that will not be merged again.
	home shard
	// merges lets the base's extents be merged or moved. settles leaves none of the file loose.
	merges, settles bool
}

// cuts covers a file of some size. It cuts only where the base did, so that the same bytes have the same hash.
// Each run of small extents becomes one once it can't grow. Until then they are merged in tiers.
func (g cutting) cuts(old []extent, size int64) (done []cut) {
	var run []cut
	var runSize int64
	finish := func() {
		if len(run) > 0 {
			done, run, runSize = append(done, merged(run, g.home)), nil, 0
		}
	}
	for _, c := range g.pieces(old, size) {
		if len(c.old) > 0 && !g.merges {
			done = append(done, c)
			continue
		}
		if g.large(c) || runSize+c.size > g.extentBytes {
			finish()
		}
		if run, runSize = append(run, c), runSize+c.size; g.large(c) {
			finish()
		}
	}
	if g.settles {
		finish()
	}
	if len(run) > mostPieces {
		from := len(run) - 2
		for tail := run[from].size + run[from+1].size; from > 0 && run[from-1].size <= tail; tail += run[from].size {
			from--
		}
		if run = append(run[:from], merged(run[from:], loose)); g.large(run[from]) {
			run[from].place = g.home
		}
	}
	return append(done, run...)
}

func (g cutting) large(c cut) bool { return c.size > g.extentBytes/2 }

// pieces covers a file with the base's extents, and then with new ones.
func (g cutting) pieces(old []extent, size int64) (all []cut) {
	for i := 0; size > 0; i++ {
		c := cut{size: min(g.extentBytes, size), place: loose}
		if i < len(old) {
			c.size, c.old = min(max(old[i].Size, 1), maxObject, size), old[i:i+1]
			if old[i].shard() == g.home {
				c.place = g.home
			}
		}
		all, size = append(all, c), size-c.size
	}
	return all
}

func merged(run []cut, place shard) cut {
	c := cut{place: place}
	for _, piece := range run {
		c.size, c.old = c.size+piece.size, append(c.old, piece.old...)
	}
	return c
}

// resent adds up the base's bytes that some cuts send again.
func resent(cuts []cut) (bytes int64) {
	for _, c := range cuts {
		for i := 0; !c.asBefore() && i < len(c.old); i++ {
			bytes += c.old[i].Size
		}
	}
	return bytes
}
