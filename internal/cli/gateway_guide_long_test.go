//go:build long

package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheGatewaysGuide(t *testing.T) {
	o := newOperator(t)
	o.write("network.toml", strings.ReplaceAll(twoOutposts, "earth", "earth-1"))
	o.write("accounts.csv", "account,name,balance\nearth-1:1,Holder 1,100.00\nmars:1,Holder 1,100.00\n")
	o.run(upSmall+" --detach --currency EUR", 0, "")
	root, err := filepath.Abs("../..")
	o.check(err)
	o.check(os.Symlink(filepath.Join(root, "examples"), filepath.Join(o.dir, "examples")))
	o.env = []string{"PYTHONPATH=" + filepath.Join(root, "sdk/python/src"), "PYTHONDONTWRITEBYTECODE=1", "MERIDIAN_RUNS_DIR=" + t.TempDir()}
	o.followGuide("gateway", `(?s)<GrpSts>ACSC<.* open +120\.00 .*Request +paid, as mars-.*\+45\.00 [^\n]*\(return of mars-\d+, AC06\)`+
		`.*tharsis[^\n]*-120\.00 +380\.00.*(order-1 accepted mars-\d+\n){2}.*Reconciled 2 accounts, which hold 36750\.`)

	day, err := os.ReadFile(filepath.Join(o.dir, "day.xml"))
	o.check(err)
	if !regexp.MustCompile(`(?s)CLBD[^\n]*>305\.00<.*BOOK[^\n]*Rent, March.*BOOK[^\n]*<EndToEndId>inv-2001<.*CLBD[^\n]*>30\.00<.*BOOK[^\n]*inv-2002`).Match(day) {
		t.Errorf("the day's statements are\n%s", day)
	}
	o.run("verify", 0, "")
}
