package vault

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A shard is the files whose names hash alike. It has a folder for their finished extents, and each manifest has a list of those
// that have settled. All work on a vault takes one shard at a time, and an upload passes over those that are unchanged.
// So a manifest is bounded, and a snapshot's work covers a few 256ths of the history (journal/vault-shards.md).
type shard int

const (
	// shards leaves each some 3,000 extents after ten years, which is three pages of a bucket's listing.
	shards = 256
	// loose is the place of extents that are in no shard's folder: those that will be merged, and all from before format 7.
	loose shard = -1
)

func shardOf(fileName string) shard { return shard(xxh3.HashString(fileName) % shards) }

// prefix begins the names of its extents.
func (s shard) prefix() string {
	if s == loose {
		return ""
	}
	return fmt.Sprintf("%02x/", int(s))
}

// shard is loose for any name that doesn't begin with a shard's prefix.
func (e extent) shard() shard {
	if len(e.Name) > 3 && e.Name[2] == '/' {
		if n, err := strconv.ParseUint(e.Name[:2], 16, 8); err == nil {
			return shard(n)
		}
	}
	return loose
}

// valid reports whether the extent lies within its folder.
func (e extent) valid() bool {
	return !strings.Contains(strings.TrimPrefix(e.Name, e.shard().prefix()), "/")
}

// settled stands in a manifest for a shard's settled files.
type settled struct {
	// List is an extent in the shard's folder, with the JSON of the files. All their extents are in that folder too.
	List extent `json:"list"`
	// Files counts them, Bytes adds up their sizes, and Sum their marks.
	Files int    `json:"files"`
	Bytes int64  `json:"bytes"`
	Sum   uint64 `json:"sum,string"`
}

// contentOf names a file's bytes by the snapshot's sums for them. It is 0 for a file that has none.
func contentOf(f *transfer.File) uint64 {
	if f.Extents.Bytes == 0 {
		return 0
	}
	return xxh3.Hash(f.Extents.Append(wire.Int(nil, f.Size))) | 1
}

// markOf tells a file from any with another name or content.
func markOf(name string, content uint64) uint64 { return xxh3.HashStringSeed(name, content) }

// settledIn is nil if the manifest has no list for the shard.
func (m *manifest) settledIn(s shard) *settled {
	if i, found := slices.BinarySearchFunc(m.Settled, s, func(x settled, s shard) int { return cmp.Compare(x.List.shard(), s) }); found {
		return &m.Settled[i]
	}
	return nil
}

// getSettled gives nothing for nil.
func (v *Vault) getSettled(s *settled) (files []file, _ error) {
	if s == nil {
		return nil, nil
	}
	data, err := v.getExtent(s.List)
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(data, &files) != nil || slices.ContainsFunc(extentsOf(files), func(e extent) bool { return !e.valid() || e.shard() != s.List.shard() }) {
		return nil, disk.Corruptf("%s in %s is malformed", extentShelf+s.List.Name, v)
	}
	return files, nil
}

// finder looks up a manifest's files by name. It keeps the last list that it read.
type finder struct {
	vault    *Vault
	manifest *manifest
	list     *settled
	listed   []file
}

// find gives the zero file if there is none.
func (x *finder) find(name string) (_ file, err error) {
	named := func(f file) bool { return f.Name == name }
	if i := slices.IndexFunc(x.manifest.Files, named); i >= 0 {
		return x.manifest.Files[i], nil
	}
	if list := x.manifest.settledIn(shardOf(name)); list != x.list {
		x.list = nil
		if x.listed, err = x.vault.getSettled(list); err != nil {
			return file{}, err
		}
		x.list = list
	}
	if i := slices.IndexFunc(x.listed, named); i >= 0 {
		return x.listed[i], nil
	}
	return file{}, nil
}

// listExtents lists one folder of extents.
func (v *Vault) listExtents(s shard) ([]extentName, error) {
	return list(v, extentShelf+s.prefix(), "", "", func(text string) (extentName, bool) {
		n, ok := parseExtentName(text)
		n.text = s.prefix() + text
		return n, ok
	})
}
