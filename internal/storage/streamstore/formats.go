package streamstore

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// formats says which version each block of a stream has. That is a fact of the stream, so every
// replica of every outpost codes a block to the same bytes, and trains the same models.
//
// The stream's home decides as it appends a block's first entry. Every piece of that block has that
// version, plain or not, so the others learn it with the same entry. The version never falls.
type formats struct {
	second entry.Number // the first entry in version 2, or 0
}

func (f formats) of(k uint64) block.Format {
	if f.second != 0 && firstOf(k) >= f.second {
		return block.Format2
	}
	return block.Format1
}

// upTo is what a stream's first count entries have settled.
func (f formats) upTo(count entry.Number) formats {
	if f.second > count {
		return formats{}
	}
	return f
}

// beginBlock takes f as the version of the next entry's block, if that entry begins one.
func (v *state) beginBlock(f block.Format) {
	if v.count%block.Size == 0 && f >= block.Format2 && v.formats.second == 0 {
		v.formats.second = v.count + 1
	}
}

// SetWritable sets the version of the blocks that later Appends begin. Every outpost must read it.
// No Append may be running. The default is version 1, and no checkpoint keeps the setting.
func (s *Store) SetWritable(f block.Format) { s.writable = f }
