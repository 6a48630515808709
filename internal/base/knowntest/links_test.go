package knowntest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	linkPattern    = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]+))?\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.+)`)
	punctuation    = regexp.MustCompile(`[^\w\- ]`)
)

func TestEveryLinkInTheManualLeadsSomewhere(t *testing.T) {
	root := os.DirFS("../../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/README.md"} {
		pages, err := fs.Glob(root, pattern)
		if err != nil || len(pages) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		for _, page := range pages {
			text, err := fs.ReadFile(root, page)
			if err != nil {
				t.Fatal(err)
			}
			for _, link := range linkPattern.FindAllStringSubmatch(string(text), -1) {
				target := page
				if link[1] != "" {
					target = path.Join(path.Dir(page), link[1])
				}
				if _, err := fs.Stat(root, target); err != nil || link[2] != "" && !hasHeading(root, target, link[2]) {
					t.Errorf("%s has the broken link %s", page, link[0][1:])
				}
			}
		}
	}
}

func hasHeading(root fs.FS, page, anchor string) bool {
	text, _ := fs.ReadFile(root, page) // a page that can't be read has no headings
	for _, heading := range headingPattern.FindAllStringSubmatch(string(text), -1) {
		if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}
