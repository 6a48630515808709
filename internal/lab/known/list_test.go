package known

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

// listed gives the scripts that the README names, as folder/name.
func listed(t *testing.T) (names []string) {
	readme, err := os.ReadFile(filepath.Join(root, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("`([a-z-]+/[a-z0-9]+-[a-z0-9-]+)`").FindAllStringSubmatch(section, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestTheREADMEListsEveryScript(t *testing.T) {
	// The modules that scripts import have no hyphen in their names.
	paths, err := filepath.Glob("testdata/*/*-*.py")
	if err != nil {
		t.Fatal(err)
	}
	var scripts []string
	for _, path := range paths {
		scripts = append(scripts, strings.TrimSuffix(strings.TrimPrefix(path, "testdata/"), ".py"))
	}
	names := listed(t)
	for _, name := range scripts {
		if !slices.Contains(names, name) {
			t.Errorf("%s has no line under Known issues", name)
		}
	}
	for _, name := range names {
		if !slices.Contains(scripts, name) {
			t.Errorf("the known issue %s has no script", name)
		}
	}
}
