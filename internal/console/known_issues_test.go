//go:build long

package console_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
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

func (p *page) text(selector string) string {
	return p.eval(`document.querySelector(%q).textContent`, selector)
}

func TestKnownIssueDatedMoneyIsNotListedAsIncoming(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	operate(t, l, "pay earth-1:1 earth-1:99 10.00 --release-at +30d")
	h := signIn(t, l, "earth-1:99")
	h.await("#balance", "10.00 more has been paid for a later date.")
	shown := h.text("#incoming")
	knowntest.ExpectFailure(t, strings.Contains(shown, "earth-1:1"), "its incoming money reads %q", shown)
}

func TestKnownIssueAHealthyJoinLooksLikeAnOutage(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 2, Replicas: 1, Speed: 600})
	labtest.Await(t, "the network to be older than the newcomer's light time", func() bool { return time.Since(l.Network.Genesis) > 15*time.Second })
	p.eval(`new MutationObserver(() => window.alarmed ||= document.body.textContent.includes("vesta is dark")).observe(document.body, {subtree: true, childList: true})`)
	operate(t, l, "outpost add vesta --link earth-1 --delay 2h --rate 2Mbit/s --replicas 1")
	p.await("#map [data-name=vesta]", "old")
	alarmed := p.eval("Boolean(window.alarmed)")
	knowntest.ExpectFailure(t, alarmed == "false", "the newcomer was called dark before its first news could come: %s", alarmed)
}

func TestKnownIssueARetiredOutpostsPageDoesNotSaySo(t *testing.T) {
	t.Parallel()
	l, p := labtest.Start(t, lab.Options{Outposts: 3, Replicas: 1}), newPage(t)
	p.open(l.Replica(network.Luna, 0).API, rig.Must(l.Admin.Token(network.Luna))(t))
	p.await("#attention", "Nothing.")
	p.intercept(`if (name === "GetStatus" && (await (await send()).text()).includes('"retired"')) window.told = (window.told ?? 0) + 1;`)
	operate(t, l, "outpost retire luna --forward-to earth-1:2 --yes")
	p.until("window.told > 1")
	shown := p.text("#page")
	knowntest.ExpectFailure(t, strings.Contains(shown, "retired"), "under what needs attention it says %q", p.text("#attention"))
}

func TestKnownIssueAnOpenPageNeverCallsAnAddedReplica(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	operate(t, l, "replica add earth-1")
	p.intercept(`window.called ||= !url.startsWith(location.origin); window.rounds = (window.rounds ?? 0) + (name === "GetStatus");`)
	p.until("window.rounds > 4")
	called := p.eval("window.called")
	knowntest.ExpectFailure(t, called == "true", "it has called the new replica: %s", called)
}
