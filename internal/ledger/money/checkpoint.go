package money

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/rowlog"
)

// Folder holds the accounts' names and, from format 5 on, the checkpoints of their rows.
type Folder struct {
	accounts *Accounts
	fs       vfs.FS
	dir      string
	rows     *rowlog.Log
	// serial names the next file. It begins at random, since the same rows lie in another order at each
	// replica, and a file that is fetched from one must not pass for another's.
	serial uint64
}

// OpenFolder loads the checkpoint of a manifest into new accounts. With no manifest
// the accounts stay as they are. It deletes whatever else the folder holds.
func OpenFolder(as *Accounts, fs vfs.FS, dir string, random uint64, founders int, manifest []byte) (_ *Folder, err error) {
	as.FollowFormat()
	f := &Folder{accounts: as, fs: fs, dir: dir, serial: random}
	var names, rows, advised []byte
	if r := (wire.Reader{Rest: manifest}); len(manifest) > 0 {
		names, rows, advised, as.unshown = r.Bytes(), r.Bytes(), r.Bytes(), hashes{accounts: r.Uint(), credits: r.Uint()}
		if as.linear {
			as.unshown.advised, as.unshown.arrived = r.Uint(), r.Uint()
		}
		if as.shown = as.shown.minus(as.unshown); r.Err() != nil {
			return nil, disk.Corruptf("the accounts' manifest: %v", r.Err())
		}
	}
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	if f.rows, err = rowlog.Open(fs, dir, rows); err != nil {
		return nil, err
	}
	if len(manifest) > 0 {
		if err := cmp.Or(f.loadRows(founders), as.readAdvised(advised, founders)); err != nil {
			return nil, err
		}
	}
	if err := as.names.Attach(fs, dir, f.newName("names"), names); err != nil {
		return nil, err
	}
	return f, f.Release()
}

func (f *Folder) newName(kind string) string {
	f.serial++
	return fmt.Sprintf("%s-%016x", kind, f.serial)
}

func (f *Folder) loadRows(founders int) error {
	as, ids := f.accounts, make([]entry.Account, f.rows.Rows())
	as.unsaved = table.NewBits(len(ids))
	var mu sync.Mutex
	spans := sync.Pool{New: func() any { return &loadingSpan{as: as, founders: founders} }}
	return as.table.stored.Load(ids, func(rows *table.List[Account]) error {
		return f.rows.Load(as.Parallel, func(span int, records [][]byte) error {
			first := span * rowlog.SpanRows
			own := ids[first:min(first+rowlog.SpanRows, len(ids))]
			s := spans.Get().(*loadingSpan)
			defer spans.Put(s)
			s.first, s.ids, s.ahead = first, own, s.ahead[:0]
			for _, data := range records {
				if !s.decode(data) {
					return disk.Corruptf("the accounts from row %d are malformed", first)
				}
			}
			var sum hashes
			for i, id := range own {
				a := rows.At(first + i)
				high := as.high.at(id, a)
				accounts, credits := as.hashRow(id, a, high)
				a.check, sum.accounts, sum.credits = a.parity(id, high), sum.accounts+accounts, sum.credits+credits
			}
			mu.Lock()
			defer mu.Unlock()
			as.shown = as.shown.plus(sum)
			for i := range s.ahead {
				as.loadAdvised(own[i], s.ahead[i].advised)
				as.loadArrived(own[i], s.ahead[i].arrived)
			}
			return nil
		})
	})
}

// loadAdvised and loadArrived give an account credits that its Available includes already. Either may be void.
func (as *Accounts) loadAdvised(id entry.Account, c advised) {
	if c.advice != nil {
		as.shown.advised += c.hash(id)
		as.cleared.set(id.Number(), c, as.cleared.admit(c.advice, c.withdrawn), table.Now)
	}
}

func (as *Accounts) loadArrived(id entry.Account, r arrived) {
	as.shown = as.shown.plus(as.arrivals.replace(id, arrived{}, r, table.Now))
}

// Maintain moves new names from memory to the disk. It may run beside anything.
func (f *Folder) Maintain() error { return f.accounts.names.Flush() }

// Close closes the files.
func (f *Folder) Close() error { return f.accounts.names.Close() }

// Checkpoint is the accounts that have changed since the last one.
type Checkpoint struct {
	folder *Folder
	copy   *Copy
	swept  rowlog.Range
	// unshown lets the loaded accounts have the same Hash as these, which is shown.
	shown, unshown hashes
	// installing adds to unshown. It is the step that was on its way to the rows, or nil.
	installing *installation
}

// Checkpoint takes next to no time. The caller must exclude all others meanwhile, and must use the result, which needs no lock.
// Each must have been saved before the next is made.
func (f *Folder) Checkpoint() Checkpoint {
	as := f.accounts
	due := as.unsaved
	swept := f.rows.Sweep(as.Len(), due.Count()+as.Installing()/4) // a step names an account about four times
	due.SetRange(swept.From, swept.To)
	as.unsaved = table.NewBits(as.Len())
	rows := as.copy(due)
	return Checkpoint{f, rows, swept, as.shown, as.unshown, as.installing}
}

// Save makes the checkpoint durable. It gives the manifest to pass to OpenFolder, and the files that it refers to.
// The manifest can be written until Close.
func (c Checkpoint) Save() (manifest wire.Stream, files []disk.File, err error) {
	f := c.folder
	if c.installing != nil {
		c.installing.finish(math.MaxInt)
		c.unshown = c.unshown.plus(c.installing.added)
	}
	if err := c.copy.verifyCredits(c.shown.plus(c.unshown)); err != nil {
		return manifest, nil, err
	}
	advised, err := wire.Measure(c.copy.writeAdvised)
	if err != nil {
		return manifest, nil, err
	}
	if err := f.rows.Append(f.newName("rows"), len(c.copy.ids), c.swept, c.copy.encodeRows); err != nil {
		return manifest, nil, err
	}
	names, files, err := c.copy.names.Save()
	if err != nil {
		return manifest, nil, err
	}
	rows, rowFiles := f.rows.Manifest()
	before, after := wire.Bytes(wire.Bytes(nil, names), rows), wire.Uint(wire.Uint(nil, c.unshown.accounts), c.unshown.credits)
	if c.copy.arrivals != nil {
		after = wire.Uint(wire.Uint(after, c.unshown.advised), c.unshown.arrived)
	}
	manifest = wire.Concat(wire.StreamOf(before), advised.WithLength(), wire.StreamOf(after))
	return manifest, append(files, rowFiles...), disk.SyncDir(f.fs, f.dir)
}

// verifyCredits holds the advised and arrived credits against their hashes, since the rows' checks leave them out.
func (c *Copy) verifyCredits(sums hashes) error {
	for n, credits := range c.advised.all {
		sums.advised -= credits.hash(entry.NewAccount(c.home, n))
	}
	if c.arrivals == nil {
		sums.arrived = 0
	} else {
		for n, credits := range c.arrivals.all {
			sums.arrived -= credits.hash(entry.NewAccount(c.home, n))
		}
	}
	if sums.advised|sums.arrived != 0 {
		return disk.Corruptf("an account's credits have changed in memory")
	}
	return nil
}

// Close lets go of the advised and arrived credits as they were.
func (c Checkpoint) Close() {
	as := c.folder.accounts
	if as.cleared.thaw(&c.copy.advised); c.copy.arrivals != nil {
		as.arrivals.thaw(*c.copy.arrivals)
	}
}

// Release deletes the files that only older checkpoints needed. Call it once the last manifest is durable.
func (f *Folder) Release() error {
	_, needed := f.rows.Manifest()
	all, err := f.fs.List(f.dir)
	slices.Sort(all) // a simulation must do the same each time
	for _, name := range all {
		if name != f.accounts.names.FileName() && !slices.ContainsFunc(needed, func(n disk.File) bool { return n.Name == name }) {
			err = errors.Join(err, f.fs.Remove(f.fs.PathJoin(f.dir, name)))
		}
	}
	return err
}
