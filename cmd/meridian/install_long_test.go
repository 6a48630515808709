//go:build long

package main

import (
	"debug/buildinfo"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// run requires a program to succeed in dir, and gives its output.
func run(t *testing.T, dir string, env []string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

// demo runs an installed program in an empty folder, with no Go tools in reach.
func demo(t *testing.T, program string) {
	t.Helper()
	home := t.TempDir()
	out := run(t, home, []string{"PATH=", "HOME=" + home, "TMPDIR=" + home}, program, "demo", "--json")
	if !strings.Contains(out, `"verified":true`) {
		t.Errorf("the demo was not verified:\n%s", out)
	}
}

// requireNotices requires dir to hold a licence for Go, and for every module that the linker recorded in the program.
func requireNotices(t *testing.T, program, dir string) {
	t.Helper()
	build, err := buildinfo.ReadFile(program)
	if err != nil || len(build.Deps) == 0 {
		t.Fatalf("the program lists no modules: %v", err)
	}
	licenseName := regexp.MustCompile(`(?i)^(licen[cs]e|copying)`)
	for _, module := range build.Deps {
		files, err := os.ReadDir(filepath.Join(dir, module.Path))
		if !slices.ContainsFunc(files, func(f os.DirEntry) bool { return licenseName.MatchString(f.Name()) }) {
			t.Errorf("the archive has no licence for %s: %v", module.Path, err)
		}
	}
	for file, text := range map[string]string{
		"go/LICENSE": "The Go Authors",
		// The Apache licence requires a NOTICE file to be passed on too.
		"github.com/prometheus/client_golang/NOTICE": "The Prometheus Authors",
		// This package has another author and licence than its module.
		"github.com/klauspost/compress/zstd/internal/xxhash/LICENSE.txt": "Permission is hereby granted",
	} {
		if got, err := os.ReadFile(filepath.Join(dir, file)); !strings.Contains(string(got), text) {
			t.Errorf("%s lacks %q: %v", file, text, err)
		}
	}
}

func TestReleaseArchive(t *testing.T) {
	dist := t.TempDir()
	run(t, "../..", nil, "scripts/release.sh", "v0.0.1-test", dist, runtime.GOOS+"/"+runtime.GOARCH)
	name := "meridian-v0.0.1-test-" + runtime.GOOS + "-" + runtime.GOARCH
	run(t, dist, nil, "tar", "-xzf", name+".tar.gz")
	run(t, dist, nil, "grep", name, "SHA256SUMS")
	run(t, filepath.Join(dist, name), nil, "ls", "CHANGELOG.md", "docs/runbook.md", "deploy/meridian.service", "proto/meridian/v1/ledger.proto",
		"api/openapi.json", "sdk/python/pyproject.toml", "sdk/typescript/package.json")
	program := filepath.Join(dist, name, "meridian")
	if out := run(t, dist, nil, program, "version"); !strings.Contains(out, "v0.0.1-test") {
		t.Errorf("the version is %q", out)
	}
	requireNotices(t, program, filepath.Join(dist, name, "licenses"))
	demo(t, program)
}

func TestGoInstallFromAClone(t *testing.T) {
	if _, err := os.Stat("../../.git"); err != nil {
		t.Skip("this needs a Git checkout to clone")
	}
	clone, bin := filepath.Join(t.TempDir(), "clone"), t.TempDir()
	run(t, "../..", nil, "git", "clone", "--quiet", "file://"+strings.TrimSpace(run(t, ".", nil, "git", "rev-parse", "--show-toplevel")), clone)
	run(t, clone, []string{"GOBIN=" + bin}, "go", "install", "-buildvcs=auto", "./cmd/meridian") // the default, unless GOFLAGS says otherwise
	head := strings.TrimSpace(run(t, clone, nil, "git", "rev-parse", "HEAD"))
	if out := run(t, bin, nil, filepath.Join(bin, "meridian"), "version"); !strings.Contains(out, "commit "+head+",") {
		t.Errorf("the version is %q, and the commit is %s", out, head)
	}
	if err := os.RemoveAll(clone); err != nil {
		t.Fatal(err)
	}
	demo(t, filepath.Join(bin, "meridian"))
}
