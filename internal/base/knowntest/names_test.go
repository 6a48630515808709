package knowntest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// A reader who runs a test in the wrong package sees "no tests to run", and a pass.
func TestTheManualNamesEachTestWithItsPackage(t *testing.T) {
	root := os.DirFS("../../..")
	each := func(dir, suffix string, pattern *regexp.Regexp, found func(file, name string)) {
		if err := fs.WalkDir(root, dir, func(file string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(file, suffix) {
				return err
			}
			text, err := fs.ReadFile(root, file)
			for _, match := range pattern.FindAllSubmatch(text, -1) {
				found(file, string(match[1]))
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	exists := map[string]bool{}
	for _, dir := range []string{"internal", "client"} {
		each(dir, "_test.go", regexp.MustCompile(`(?m)^func (Test\w+)`), func(file, name string) {
			exists[name], exists[path.Base(path.Dir(file))+"."+name] = true, true
		})
	}
	for _, dir := range []string{"README.md", "docs"} {
		each(dir, ".md", regexp.MustCompile("`((?:\\w+\\.)?Test[A-Z]\\w+)`"), func(file, name string) {
			if !exists[name] {
				t.Errorf("%s names %s, which doesn't exist", file, name)
			}
		})
	}
}
