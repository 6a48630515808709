package replica_test

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestACopyOfAFolderDoesNotStartBesideItsOriginal(t *testing.T) {
	run := func(dir string) error {
		n, err := replica.Open(rig.Must(folder.Load(dir))(t), "test", slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		return n.Close()
	}
	original, copied := "", t.TempDir()
	rig.Start(t, rig.Options{Replicas: 1, Node: func(_ testing.TB, r *folder.Replica) service.Node {
		original = r.Dir
		return nil
	}})
	if err := run(original); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if err := run(copied); err == nil || !strings.Contains(err.Error(), "is a copy of") {
		t.Errorf("the copy got %v", err)
	}
	if err := run(original); err != nil {
		t.Errorf("the original got %v", err)
	}
}
