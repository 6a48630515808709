package knowntest

import (
	"io/fs"
	"os"
	"strings"
	"testing"
)

func TestTheJournalsIndexHasALineForEveryDecision(t *testing.T) {
	journal := os.DirFS("../../../journal")
	index, err := fs.ReadFile(journal, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	files, err := fs.Glob(journal, "*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		if file != "README.md" && !strings.Contains(string(index), "]("+file+"): ") {
			t.Errorf("journal/README.md has no line for %s", file)
		}
	}
}
