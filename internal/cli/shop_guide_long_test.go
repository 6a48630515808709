//go:build long

package cli_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

func TestTheShopsGuide(t *testing.T) {
	o := newOperator(t)
	o.write("network.toml", strings.ReplaceAll(twoOutposts, "earth", "earth-1"))
	o.write("accounts.csv", "account,name,balance\nearth-1:1,Holder 1,100.00\nmars:7,Holder 7,100.00\nmars:42,Holder 42,0\n")
	o.run(upSmall+" --detach", 0, "")
	o.followGuide("shop", `(?s)Refunded +15\.00.*Take cash`)
	o.run("pay mars:7 mars:42 9.00 --key order-1043 --token-file card.token", 1, "cancelled")
	o.run("balance mars:7 --json", 0, `"available_minor":"7000"`)
	o.awaitOutput("balance mars:42 --json", 0, `"final_minor":"4250"`)
	o.run("verify", 0, "")
}

// followGuide runs a guide's scripts as they are written, and matches their output.
func (o *operator) followGuide(name, want string) {
	o.t.Helper()
	guide, err := os.ReadFile("../../docs/guides/" + name + ".md")
	o.check(err)
	script := `meridian() { if [ "$1" = fault ]; then "$0" "$@"; else "$0" "$@" --timeout 2m; fi; }` + "\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	run := exec.Command("bash", "-e", "-o", "pipefail", "-c", script, labtest.Binary(o.t))
	run.Dir, run.Env = o.dir, append(os.Environ(), o.env...)
	if out, err := run.CombinedOutput(); err != nil || !regexp.MustCompile(want).Match(out) {
		o.t.Fatalf("%v\n%s", err, out)
	}
}
