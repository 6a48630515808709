//go:build long

package console_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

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

func TestAnOpenPageFollowsReplicasThatAreAllReplaced(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 2, Replicas: 1})
	p.await("#fault-outpost", "earth-2")
	p.eval(`(document.querySelector("#fault-outpost").value = "earth-2", document.querySelector("#pay").elements.memo.value = "half typed")`)
	// The page calls the second replica through a relay, and the third through a relay inside that one.
	for gone := 1; gone <= 2; gone++ {
		operate(t, l, "replica add earth-1")
		p.await("#replicas tbody tr:nth-child(2)", "MB")
		operate(t, l, fmt.Sprint("replica remove earth-1/", gone))
		p.await("#clock", fmt.Sprint("from earth-1/", gone+1))
	}
	p.await("body:not(.stale) #links", "earth-2up")
	if got := p.eval(`document.querySelector("#fault-outpost").value + ", " + document.querySelector("#pay").elements.memo.value`); got != "earth-2, half typed" {
		t.Errorf("the page has kept %q", got)
	}
	p.submit("#look-up", "what", "earth-1-999")
	p.await("#found", "knows of no such payment")
	p.submit("#pay", "from", "earth-1:2", "to", "earth-1:3", "amount", "1")
	p.await("#paid", "Accepted.")
	p.click("#sign-out")
	p.submit("#sign-in", "token", rig.Must(l.Admin.Token(network.Earth1))(t))
	p.await("#clock", "from earth-1/3")
}

// kill presses that button, until the page says what is wanted, since an election or a busy machine can make a replica miss its call.
func (p *page) kill(outpost, want string) {
	p.t.Helper()
	p.await("#faults", outpost)
	p.eval(`document.getElementById("fault-outpost").value = %q`, outpost)
	labtest.Await(p.t, want, func() bool {
		p.click("#faults [value=kill]")
		p.until(`document.getElementById("faults").ariaBusy === "false"`)
		said := p.says("#fault-result")
		if strings.HasPrefix(said, "Done.") && !strings.Contains(said, want) {
			p.t.Fatalf("the page says %q, want %q", said, want)
		}
		return strings.Contains(said, want)
	})
}

func TestAKillAsksFirstOnlyIfTheMajorityWouldGo(t *testing.T) {
	t.Parallel()
	n := network.Scaled(2, 5)
	n.Outposts[network.Earth2].Replicas = n.Outposts[network.Earth2].Replicas[:3]
	l, p := start(t, lab.Options{Network: n, Outposts: 2})
	operate(t, l, "replica remove earth-2/3")
	p.kill("earth-2", "Not killed. earth-2 would stop for lack of a majority. It has only 2 replicas.")
	p.kill("earth-1", "Killed earth-1/")
	p.kill("earth-1", "Killed earth-1/")
	p.kill("earth-1", "are down or out of touch already.")
}

func TestANewcomerAfterOneOutpostHasRetired(t *testing.T) {
	t.Parallel()
	n := network.Scaled(4, 1)
	for i := range n.Links {
		n.Links[i].Delay = 2 * time.Second
	}
	l, older := start(t, lab.Options{Network: n, Outposts: 4})
	const add = "outpost add vesta --link earth-1 --delay 2s --rate 2Mbit/s --replicas 3"
	operate(t, l, "outpost retire luna --forward-to earth-1:2 --yes --wait")
	labtest.Fault(t, l, "blackout", "earth-2", "")
	operate(t, l, add)
	now := l.Reread()
	vesta := rig.Must(now.Network.Outpost("vesta"))(t)
	newcomer := func(t *testing.T) *page {
		p := older.newTabFor(t)
		p.open(now.Replica(vesta, 0).API, rig.Must(now.Admin.Token(vesta))(t))
		p.await("#attention", "vesta is joining. Every outpost must report its join.")
		return p
	}
	t.Run("a look-up says that it is joining", func(t *testing.T) {
		p := newcomer(t)
		p.submit("#look-up", "what", "earth-1:2")
		p.await("#found", "The outpost is still joining the network")
		p.await("#outposts tbody tr:last-child .tag.warn", "joining")
	})
	t.Run("it waits only for members", func(t *testing.T) {
		operate(t, l, "outpost retire mars --forward-to earth-1:2 --yes")
		newcomer(t).await("#attention", "mars is leaving. Every payment to it must be final. It waits for earth-1, earth-2 and vesta.")
	})
	labtest.Fault(t, l, "restore", "earth-2", "")
	operate(t, l, add+" --wait")
	older.kill("vesta", "Killed vesta/")
}

// The states that are made up here last only a moment, or need a long list of faults.
func TestWhatAnOperatorIsToldOfRareStates(t *testing.T) {
	t.Parallel()
	l, browser := start(t, lab.Options{Outposts: 2, Replicas: 1})
	browser.await("#map [data-name=earth-2]", "old")
	with := func(name, script string, test func(*page)) {
		t.Run(name, func(t *testing.T) {
			p := browser.newTabFor(t)
			p.open(l.Replica(0, 0).API, rig.Must(l.Admin.Token(network.Earth1))(t))
			p.intercept(`if (name === "GetStatus" || name === "GetPayment") {
				const answer = await (await send()).json(), [here, there] = answer.outposts ?? [{ roles: [] }, {}];
				` + script + `;
				return Response.json(answer);
			}`)
			test(p)
		})
	}
	with("a new replica", `here.roles[0] = "learner"`, func(p *page) { p.await("#attention", "earth-1/1 is copying data.") })
	with("a restart in a blackout", `Object.assign(there, { heard: false, news: "dark" })`, func(p *page) {
		p.await("#attention", "earth-2 is dark. No news of it has come since this replica started.")
	})
	with("many alarms", `there.alarms = ["fork", "clock", "disk", "no_majority", "certificates", "recovering", "diverged", "vault", "receiver"].map((kind) => ({ kind }))`, func(p *page) {
		p.await("#attention-title", "9 items: scroll for the rest")
		p.fitsPhones()
	})
	with("a late payment at a retired outpost", `here.membership = { state: "retired" }; if (answer.entry) Object.assign(answer, { state: "incoming", expected_final_at: answer.clock })`, func(p *page) {
		p.await("#attention", "earth-1 has retired.")
		p.submit("#look-up", "what", "earth-2-1")
		p.await("#found", "earth-1 has closed for good and won't learn the outcome.")
		p.lacks("Should be final")
	})
}
