package keys

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

func FuzzKeysAreExact(f *testing.F) {
	f.Add(sampleUUID, strings.ToUpper(sampleUUID))
	f.Add("rent", "rent\x00")
	f.Fuzz(func(t *testing.T, a, b string) {
		a, b = a[:min(len(a), MaxText)], b[:min(len(b), MaxText)]
		first, rest, err := keyFrom(1, AppendText(AppendText(nil, a), b))
		must(t, err)
		second, rest, err := keyFrom(1, rest)
		must(t, err)
		if len(rest) != 0 || (first == second) != (a == b) {
			t.Fatalf("%q and %q read as %v and %v, leaving %x", a, b, first, second, rest)
		}
	})
}

func FuzzRead(f *testing.F) {
	f.Add(AppendText(nil, sampleUUID))
	f.Add(AppendText(nil, "rent"))
	f.Fuzz(func(t *testing.T, src []byte) {
		k, rest, err := keyFrom(1, src)
		if err != nil {
			return
		}
		if again, _, err := keyFrom(1, src[:len(src)-len(rest)]); err != nil || again != k {
			t.Fatalf("the key in %x depends on what follows it", src)
		}
	})
}

// The decoders below are given their input behind the checksum, where damage
// by chance would hardly ever reach.

func expectRefusal(t *testing.T, err error) {
	t.Helper()
	if err != nil && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrVersion) {
		t.Fatalf("the error has no kind: %v", err)
	}
}

func unsealed(sealed []byte) []byte { return sealed[:len(sealed)-disk.SumSize] }

func FuzzPage(f *testing.F) {
	var encoder pageEncoder
	for p := range allPatterns {
		from := newSource(1)
		for range 5 {
			from.add(from.fresh(p))
		}
		f.Add(unsealed(encoder.appendPage(nil, from.items)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var p page
		if err := p.parse(data); err != nil {
			expectRefusal(t, err)
			return
		}
		items := p.items(nil)
		p.floor(&items[0].key)
		for i := range items {
			clear(items[i].key.words[wordsOf(items[i].key.form):])
		}
		must(t, p.parse(unsealed(encoder.appendPage(nil, items))))
		if again := p.items(nil); !slices.Equal(items, again) {
			t.Fatalf("%v came back as %v", items, again)
		}
	})
}

// smallStore returns a saved store of one flush, so every byte is in use.
func smallStore(t failer, open opener) (fs *vfs.MemFS, from *source, manifest []byte, files []disk.File) {
	fs, from = vfs.NewMem(), newSource(1)
	s := open(t, fs, Options{MemtableKeys: 32}, nil)
	fill(t, s, from, allPatterns, 20)
	manifest, files = save(t, s)
	must(t, s.Close())
	return fs, from, manifest, files
}

func FuzzManifest(f *testing.F) {
	fs, _, manifest, files := smallStore(f, open)
	f.Add(unsealed(manifest))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := Open(copyFiles(t, fs, files), testDir, Options{}, disk.Seal(bytes.Clone(data), 0))
		expectRefusal(t, err)
	})
}

func FuzzContents(f *testing.F) {
	fs, _, manifest, _ := smallStore(f, open)
	var st state
	must(f, st.unmarshal(manifest))
	e := st.extents[0]
	good, err := openTable(&disk.Handles{FS: fs}, testDir, e, 2)
	must(f, err)
	f.Add(unsealed(readFile(f, fs, e.name())[e.size-int64(e.contentsSize):]))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return // Unseal refuses this
		}
		tab := &table{file: good.file, extent: e}
		expectRefusal(t, tab.parseContents(data))
		var r reader
		for _, c := range tab.indexed() {
			expectRefusal(t, r.check(c))
		}
	})
}
