package folder

import (
	"os"
	"path/filepath"
	"strings"
)

const givenUpPrefix, givenUpSuffix = "given-up-", ".csv"

// GivenUpSheet is the path, in a replica's folder, of the sheet of entries that a restore has dropped from some id on.
func GivenUpSheet(dir, firstID string) string {
	return filepath.Join(dir, givenUpPrefix+firstID+givenUpSuffix)
}

// FirstGivenUpSheet gives the path of one such sheet, or "" if the folder has none.
func FirstGivenUpSheet(dir string) string {
	files, _ := os.ReadDir(dir) // the folder's scrub reports one that can't be read
	for _, f := range files {
		if name := f.Name(); strings.HasPrefix(name, givenUpPrefix) && strings.HasSuffix(name, givenUpSuffix) {
			return filepath.Join(dir, name)
		}
	}
	return ""
}
