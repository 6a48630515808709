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

func TestTheREADMEListsEveryKnownIssueAndNoOther(t *testing.T) {
	root := os.DirFS("../../..")
	found := func(pattern *regexp.Regexp, path string, names map[string]bool) error {
		text, err := fs.ReadFile(root, path)
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			names[string(match[1])] = true
		}
		return err
	}
	listed, marked := map[string]bool{}, map[string]bool{}
	if err := found(regexp.MustCompile(`\.(TestKnownIssue\w+)`), "README.md", listed); err != nil {
		t.Fatal(err)
	}
	test := regexp.MustCompile(`(?m)^func (TestKnownIssue\w+)`)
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
			t.Errorf("%s has no line under the README's Known issues", name)
		}
		delete(listed, name)
	}
	for name := range listed {
		t.Errorf("the README names %s, which doesn't exist", name)
	}
}
