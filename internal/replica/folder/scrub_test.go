package folder

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func change(t *testing.T, path string, edit func([]byte) []byte) {
	if err := os.WriteFile(path, edit(must(os.ReadFile(path))), 0o600); err != nil {
		t.Fatal(err)
	}
}

func cutInHalf(data []byte) []byte { return data[:len(data)/2] }

func TestScrubFindsWhatWouldStopTheNextStart(t *testing.T) {
	r := create(t).load(network.Mars, 0)
	expect := func(name string, edit func([]byte) []byte) {
		t.Helper()
		path := filepath.Join(r.Dir, name)
		sound := must(os.ReadFile(path))
		change(t, path, edit)
		if err := r.Scrub(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("damage to %s gave %v", name, err)
		}
		change(t, path, func([]byte) []byte { return sound })
		if err := r.Scrub(); err != nil {
			t.Errorf("with %s mended: %v", name, err)
		}
	}
	for _, name := range []string{openingsFile, secretsFile, NetworkFile, CAFile, CertFile} {
		expect(name, cutInHalf)
	}
	secrets := must(os.ReadFile(filepath.Join(r.Dir, secretsFile)))
	for end, c := range secrets[:len(secrets)-1] {
		if c == '\n' { // what is left is sound TOML
			expect(secretsFile, func(data []byte) []byte { return data[:end+1] })
		}
	}
	expect(secretsFile, func(data []byte) []byte {
		return bytes.Replace(data, hex.AppendEncode(nil, r.secrets.TokenKey[:]), bytes.Repeat([]byte("0"), 64), 1)
	})
}

func TestScrubMendsTheMark(t *testing.T) {
	r := create(t).load(network.Mars, 0)
	for _, name := range ownerFiles {
		change(t, filepath.Join(r.DataDir, name), cutInHalf)
		if err := r.Scrub(); err != nil || must(r.checkMark(r.DataDir)) != len(ownerFiles) {
			t.Errorf("%s was not mended: %v", name, err)
		}
	}
}
