package streamstore

import (
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// Checkpoint is the store at one moment. Save makes it durable.
type Checkpoint struct {
	store       *Store
	view        *View
	parkedFiles [parkedKinds]parkedFileList
	// retired are the segments that were replaced before it.
	retired []*record.File
	cold    map[*record.File]bool
}

// Checkpoint captures the present state, without I/O. No Offer may be running. Checkpoints
// must be saved and released in order, but any may be abandoned.
func (s *Store) Checkpoint() *Checkpoint {
	c := &Checkpoint{store: s, view: s.View(), retired: s.retiredFiles()}
	for kind, pf := range s.parkedFiles {
		c.parkedFiles[kind] = pf.snapshot()
	}
	return c
}

// splitParkedFiles splits the parked files of one kind by whether any piece is still parked in
// them.
func (c *Checkpoint) splitParkedFiles(kind int) (live, dead []parkedFile) {
	used := map[*record.File]bool{}
	for _, v := range c.view.streams {
		var last *record.File
		for i := range v.parked[kind] {
			if f := v.parked[kind][i].file; f != last {
				used[f], last = true, f
			}
		}
	}
	for _, f := range c.parkedFiles[kind].files {
		if used[f.file] {
			live = append(live, f)
		} else {
			dead = append(dead, f)
		}
	}
	return live, dead
}

// Save syncs the files that have grown. It gives the manifest to pass to Open, and the files
// that the manifest refers to. Unsealed entries go into the manifest itself, so Save neither
// waits for Maintain nor writes to any file.
func (c *Checkpoint) Save() (manifest []byte, files []disk.File, err error) {
	extents := c.view.segments()
	var lists [parkedKinds]parkedFileList
	for kind := range lists {
		lists[kind].files, _ = c.splitParkedFiles(kind)
		lists[kind].next = c.parkedFiles[kind].next
		for _, f := range lists[kind].files {
			extents = append(extents, f.extent)
		}
	}
	if err := c.store.files.sync(extents); err != nil {
		return nil, nil, err
	}
	for _, st := range c.view.streams {
		st.sealed.rest(c.store.layout)
	}
	for _, e := range extents {
		files = append(files, disk.File{Name: e.file.Name(), Size: e.size, Cold: c.cold[e.file]})
	}
	return c.store.manifest(c.view, lists), files, nil
}

// Release deletes the files that only older checkpoints needed. Call it once
// the manifest is durable. Open deletes any that this fails to.
func (c *Checkpoint) Release() (err error) {
	for kind, pf := range c.store.parkedFiles {
		_, dead := c.splitParkedFiles(kind)
		err = errors.Join(err, pf.drop(dead))
	}
	return errors.Join(err, c.store.dropRetired(c.retired))
}

func (v *View) segments() (extents []extent) {
	for _, st := range v.streams {
		extents = st.sealed.appendFiles(extents)
	}
	return extents
}
