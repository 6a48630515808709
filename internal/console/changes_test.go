//go:build long

package console_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// operate runs a command on a network.
func operate(t *testing.T, l *lab.Lab, line string) {
	t.Helper()
	if out, err := exec.Command(labtest.Binary(t), strings.Fields(line+" --dir "+l.Dir())...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
}

func TestARetiredOutpostsPageSaysSo(t *testing.T) {
	t.Parallel()
	l, other := start(t, lab.Options{Outposts: 3, Replicas: 1})
	other.await("#fault-outpost", "luna")
	other.eval(`document.querySelector("#fault-outpost").value = "luna"`)
	p := newPage(t)
	p.open(l.Replica(network.Luna, 0).API, rig.Must(l.Admin.Token(network.Luna))(t))
	p.await("#attention", "Nothing.")
	operate(t, l, "outpost retire luna --forward-to earth-1:2 --yes")
	p.await("#attention", "luna has retired.")
	p.lacks("is dark", "holds finality back")
	p.until(`document.querySelector("#pay").hidden`)

	other.until(`document.querySelector("#fault-outpost").length === 2`)
	other.click("#faults [value=kill]")
	other.await("#fault-result", "Choose an outpost.")
}

func TestAnOpenPageFollowsTheReplicas(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	p.eval("window.old = true")
	p.eval("(now => Date.now = () => now() + 61000)(Date.now)") // nobody has touched it since
	operate(t, l, "replica add earth-1")
	p.awaitReload()
	p.await("#replicas", "follower")
	operate(t, l, "replica remove earth-1/1")
	p.await("#clock", "from earth-1/2")
}

// awaitReload waits until the page has lost window.old.
func (p *page) awaitReload() {
	p.t.Helper()
	labtest.Await(p.t, "a reload", func() bool {
		fresh, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("!window.old"))
		return err == nil && fresh
	})
}
