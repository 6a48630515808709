package internal_test

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// layers lists the top folders from the highest down, as doc.go does.
var layers = []string{"cli", "upkeep", "console", "sheet", "lab", "service", "replica", "link", "ledger", "storage", "base"}

func TestImportsPointDownwards(t *testing.T) {
	seen := map[string]bool{}
	err := filepath.WalkDir(".", func(dir string, d fs.DirEntry, err error) error {
		if err != nil || !d.IsDir() || dir == "." {
			return err
		}
		if d.Name() == "testdata" {
			return fs.SkipDir
		}
		from, _, _ := strings.Cut(filepath.ToSlash(dir), "/")
		if seen[from] = true; !slices.Contains(layers, from) {
			t.Fatalf("%s has no place among the layers", from)
		}
		for _, path := range importsOf(t, dir) {
			to, _, _ := strings.Cut(path, "/")
			if slices.Index(layers, to) < slices.Index(layers, from) {
				t.Errorf("%s imports %s, which is above it", dir, path)
			}
			// Upkeep finds and calls replicas through package lab itself, and restarts those that `up` runs.
			if to == "lab" && from != "lab" && from != "cli" && (from != "upkeep" || path != "lab") {
				t.Errorf("%s imports %s, which is only for emulated networks", dir, path)
			}
		}
		return nil
	})
	if err != nil || len(seen) != len(layers) {
		t.Fatalf("found the layers %v: %v", seen, err)
	}
}

// importsOf lists the internal packages that a folder's code imports, apart from its tests.
func importsOf(t *testing.T, dir string) (paths []string) {
	everyPlatform := build.Default
	everyPlatform.UseAllFiles = true
	p, err := everyPlatform.ImportDir(dir, 0)
	if err != nil && len(p.GoFiles) > 0 {
		t.Fatal(err)
	}
	for _, path := range p.Imports {
		if rest, ok := strings.CutPrefix(path, "meridian.example/meridian/internal/"); ok {
			paths = append(paths, rest)
		}
	}
	return paths
}
