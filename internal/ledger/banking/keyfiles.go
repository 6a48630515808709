package banking

import (
	"cmp"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/storage/pagelog"
)

const earlierFile = "keys"

// keyFiles has a KeyLog's full pages. Those from before format 7 are in one file, and the rest in many.
// Only queries read them, so all but a file's worth of the last are cold (R28).
type keyFiles struct {
	earlier            pagelog.Log
	later              *pagelog.Folder
	inEarlier, inLater int64
}

func (k *keyFiles) pages() int64 { return k.inEarlier + k.inLater }

func (k *keyFiles) open(fs vfs.FS, dir string, filePages int64) error {
	k.later = new(pagelog.Folder)
	if err := k.later.Open(fs, dir, filePages, k.inLater); err != nil {
		return err
	}
	checked := k.inEarlier
	if k.coldPages() > 0 { // this replica may not have that file's bytes
		checked = 0
	}
	return k.earlier.Open(fs, dir, earlierFile, checked)
}

func (k *keyFiles) close() error {
	if k.later == nil {
		return nil
	}
	return errors.Join(k.earlier.Close(), k.later.Close())
}

func (k *keyFiles) put(page []byte, manyFiles bool) error {
	if manyFiles || k.inLater > 0 {
		k.inLater++
		return k.later.Put(k.inLater-1, page)
	}
	k.inEarlier++
	return k.earlier.Put(k.inEarlier-1, page)
}

// coldPages counts those of the first pages that are in cold files.
func (k *keyFiles) coldPages() int64 {
	if size := k.later.FilePages(); k.inLater >= size {
		return k.inEarlier + (k.inLater/size-1)*size
	}
	return 0
}

func (k *keyFiles) sync() ([]disk.File, error) {
	files, err := k.earlier.Checkpoint(earlierFile, k.inEarlier)
	if len(files) > 0 {
		files[0].Cold = k.coldPages() > 0
	}
	later, laterErr := k.later.Checkpoint(k.inLater, k.coldPages()-k.inEarlier)
	return append(files, later...), cmp.Or(err, laterErr)
}

func (k *keyFiles) get(r *pagelog.Reader, page int64) ([]byte, error) {
	if page < k.inEarlier {
		return k.earlier.Get(page)
	}
	return r.Get(k.later, page-k.inEarlier)
}

// search is sort.Search over the pages. It reads no cold one if the answer lies past the first that is hot.
func (k *keyFiles) search(r *pagelog.Reader, reached func(page []byte) bool) (_ int64, failure error) {
	probe := func(i int64) bool {
		if failure != nil {
			return true
		}
		page, err := k.get(r, i)
		failure = err
		return err != nil || reached(page)
	}
	from, end := k.coldPages(), k.pages()
	if from > 0 && probe(from) {
		from, end = 0, from
	}
	first := from + int64(sort.Search(int(end-from), func(i int) bool { return probe(from + int64(i)) }))
	return first, failure
}
