package rpc

import (
	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
)

// partRows is about a millisecond of converting or decoding, which repays a goroutine.
const partRows = api.MaxPage / 4

// InParts works on the rows of a long page side by side. A reader can't ask for the next page
// until it has this one, so the time that a page takes is what bounds a feed (journal/books.md).
func InParts(rows int, work func(first, end int) error) error {
	if rows <= partRows {
		return work(0, rows)
	}
	var parts errgroup.Group
	for first := 0; first < rows; first += partRows {
		parts.Go(func() error { return work(first, min(first+partRows, rows)) })
	}
	return parts.Wait()
}

// encodedRow lets decodeRows find a page's rows, and leave them as they are.
type encodedRow []byte

func (r *encodedRow) UnmarshalVTUnsafe(data []byte) error {
	*r = data
	return nil
}

// decodeEntries is decodeRows for a page of entries.
func decodeEntries(data []byte, rest generated) ([]*api.Entry, error) {
	encoded, err := decodeRows[encodedRow](data, rest)
	if err != nil {
		return nil, err
	}
	entries := make([]*api.Entry, len(encoded))
	return entries, InParts(len(entries), func(first, end int) (err error) {
		slab := make([]api.Entry, end-first)
		for i := 0; i < len(slab) && err == nil; i++ {
			entries[first+i], err = &slab[i], slab[i].UnmarshalVTUnsafe(*encoded[first+i])
		}
		return err
	})
}
