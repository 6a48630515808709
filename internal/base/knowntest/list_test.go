package knowntest

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheManualListsEveryKnownIssueAndNoOther(t *testing.T) {
	requireListed(t, "TestKnownIssue", "README.md", "docs/known-issues.md", "docs/performance.md")
}

func TestTheManualListsEveryLimitAndNoOther(t *testing.T) {
	requireListed(t, "TestLimit", "docs/promises.md", "docs/formats/old-data.md")
}

// requireListed compares the tests whose names begin with a prefix and those that some pages name.
func requireListed(t *testing.T, prefix string, pages ...string) {
	root := os.DirFS("../../..")
	found := func(pattern *regexp.Regexp, path string, names map[string]bool) error {
		text, err := fs.ReadFile(root, path)
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			names[string(match[1])] = true
		}
		return err
	}
	listed, marked := map[string]bool{}, map[string]bool{}
	for _, page := range pages {
		if err := found(regexp.MustCompile(`\.(`+prefix+`[A-Z]\w+)`), page, listed); err != nil {
			t.Fatal(err)
		}
	}
	test := regexp.MustCompile(`(?m)^func (` + prefix + `[A-Z]\w+)`)
	if err := fs.WalkDir(root, "internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		return found(test, path, marked)
	}); err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.Sorted(maps.Keys(marked)) {
		if !listed[name] {
			t.Errorf("%s has no line in any of %v", name, pages)
		}
		delete(listed, name)
	}
	for name := range listed {
		t.Errorf("the manual names %s, which doesn't exist", name)
	}
}
