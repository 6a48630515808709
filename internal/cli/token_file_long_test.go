//go:build long && linux

package cli_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

func TestATokensFileIsSyncedBeforeItIsReported(t *testing.T) {
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	traced := exec.Command("strace", strings.Fields("-f -y -e trace=fsync,write "+labtest.Binary(t)+" token issue --account earth:1 --out holder.token")...)
	traced.Dir = o.dir
	calls, err := traced.CombinedOutput()
	dir := regexp.QuoteMeta(o.dir)
	if err != nil || !regexp.MustCompile(`(?s)fsync\(\d+<`+dir+`/.*fsync\(\d+<`+dir+`>.*Issued`).Match(calls) {
		t.Errorf("the file and its folder were not synced before the report: %v\n%s", err, calls)
	}
	o.run("balance earth:1 --token-file holder.token", 0, "Depot")
}
