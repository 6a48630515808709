package cli_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// TestScripts runs each script of testdata/scripts against a network of its own:
// earth with three replicas and mars with one, each with the accounts 1 to 5.
func TestScripts(t *testing.T) {
	binary := labtest.Binary(t)
	examples, err := filepath.Abs("../../examples")
	if err != nil {
		t.Fatal(err)
	}
	scripts := "pay"
	if longtest.SlowEnabled {
		scripts = "*"
	}
	files, err := filepath.Glob("testdata/scripts/" + scripts + ".txt*")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Files: files,
		Setup: func(env *testscript.Env) error {
			env.Setenv("MERIDIAN", binary)
			env.Setenv("EXAMPLES", examples)
			env.Setenv("HOME", env.WorkDir)
			env.Setenv("ESC", "\x1b")
			n, err := network.Parse([]byte(twoOutposts))
			if err != nil {
				return err
			}
			l, err := lab.Start(t.Context(), lab.Options{
				Dir: filepath.Join(env.WorkDir, ".meridian"), Network: n, Binary: binary, Openings: network.Listed(labtest.Openings(2, 5)),
			})
			if err != nil {
				return err
			}
			env.Defer(func() { _ = l.Destroy() })
			env.Setenv("EARTH", l.Replica(0, 0).API)
			env.Setenv("MARS", l.Replica(1, 0).API)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// meridian ARGS... must succeed.
			"meridian": func(ts *testscript.TestScript, _ bool, args []string) { ts.Check(ts.Exec(binary, args...)) },
			// exits CODE ARGS... must fail with that code.
			"exits": func(ts *testscript.TestScript, _ bool, args []string) {
				exit, ok := errors.AsType[*exec.ExitError](ts.Exec(binary, args[1:]...))
				if !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
					ts.Fatalf("got %v, want exit status %s", exit, args[0])
				}
			},
			// capture NAME PATTERN sets a variable to the pattern's group in stdout.
			"capture": func(ts *testscript.TestScript, _ bool, args []string) {
				match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
				if match == nil {
					ts.Fatalf("no match for %s", args[1])
				}
				ts.Setenv(args[0], match[1])
			},
			// until PATTERN ARGS... runs meridian again and again, until it prints a match.
			"until": func(ts *testscript.TestScript, _ bool, args []string) {
				labtest.Await(scriptT{t, ts}, args[0], func() bool {
					return ts.Exec(binary, args[1:]...) == nil && regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout"))
				})
			},
			// await PATTERN FILE waits for a command in the background to write a match.
			"await": func(ts *testscript.TestScript, _ bool, args []string) {
				labtest.Await(scriptT{t, ts}, args[0], func() bool {
					text, _ := os.ReadFile(ts.MkAbs(args[1]))
					return regexp.MustCompile(args[0]).Match(text)
				})
			},
		},
	})
}

// scriptT fails the script, not the test that runs them all.
type scriptT struct {
	testing.TB
	script *testscript.TestScript
}

func (t scriptT) Fatalf(format string, args ...any) { t.script.Fatalf(format, args...) }
