package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// macOS doesn't let a program read an output that was opened only for writing, and nor does Linux if it is another user's.
func TestAnOutputThatCannotBeReadBeginsANewLine(t *testing.T) {
	t.Parallel()
	const torn = `{"id":"ear`
	opened, moved := filepath.Join(t.TempDir(), "opened"), filepath.Join(t.TempDir(), "moved")
	file, err := os.OpenFile(opened, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteString(torn)
	if err := errors.Join(err, os.Rename(opened, moved), (&output{to: file}).endLine(), file.Close()); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(moved); err != nil || string(text) != torn+"\n" {
		t.Errorf("the output is %q (%v), so the next row would be joined to the torn one", text, err)
	}
}

func TestAResumedFeedFindsItsHeader(t *testing.T) {
	t.Parallel()
	const header, older = "id,memo,date_in_doubt\n", "id,memo\nmars-1,rent\n"
	for text, want := range map[string]bool{
		header: true, older + header + "mars-2,,\n": true, "id,me\n" + header: true,
		"": false, older: false, "id,me\n": false, "id,other\n" + header: false, older + "mars-2,\"\n" + header + "\"\n": false,
	} {
		file, err := os.Create(filepath.Join(t.TempDir(), "feed.csv"))
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteString(text)
		got := (&output{to: file}).hasHeader(header)
		if err := errors.Join(err, file.Close()); err != nil || got != want {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}
