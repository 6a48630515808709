package cli

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/replica/folder"
)

func TestAReceiverThatWasLeftBehindReadsALaterReleasesFile(t *testing.T) {
	dir := t.TempDir()
	const file = `
[[outpost]]
name = "mars"
receiver = "127.0.0.1:7403"
novelty = "of a later release"
replica = [{ api = "127.0.0.1:7400", raft = "127.0.0.1:7401", link = "127.0.0.1:7402" }]
`
	if err := os.WriteFile(filepath.Join(dir, folder.NetworkFile), []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	if o, _, err := (&receiverCommand{Outpost: "mars"}).load(dir); err != nil || o.Replicas[0].Link != "127.0.0.1:7402" {
		t.Errorf("got %+v, %v", o, err)
	}
}
