//go:build long

package console_test

import (
	"encoding/json"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// follow opens a new link for an account at the first replica, and gives the id of its token.
func (h holder) follow(request *api.IssueTokenRequest) (id string) {
	h.t.Helper()
	request.Link = true
	issued := holderToken(h.t, h.lab, request)
	h.do(chromedp.Navigate(console.Link(h.lab.Replica(network.Earth1, 0).API, issued.Secret)))
	return issued.Token.Id
}

func TestALinkInTheHistorySignsNobodyIn(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1})
	var issued struct{ Link string }
	out := rig.Must(exec.CommandContext(t.Context(), labtest.Binary(t), "token", "issue", "--account", "earth-1:1", "--link", "--json", "--dir", l.Dir()).Output())(t)
	if err := json.Unmarshal(out, &issued); err != nil {
		t.Fatal(err)
	}
	first, second := l.Replica(0, 0).API, l.Replica(0, 1).API
	for who, link := range map[string]string{"Holder 1": issued.Link, "Signed in as operator": console.Link(first, rig.Must(l.Admin.LinkCode(0))(t))} {
		p := newPage(t)
		p.do(chromedp.Navigate(link))
		p.await("body", who)
		if got := p.eval("location.hash"); got != "" {
			t.Errorf("the address still ends in %q", got)
		}
		p.do(chromedp.Reload())
		p.await("body", who)
		p.click("#sign-out")

		_, code, _ := strings.Cut(link, "#token=")
		for _, address := range []string{first, second} {
			p.do(chromedp.Navigate(console.Link(address, code)))
			p.await("#sign-in", "That link has been used")
			p.lacks(who, code)
		}
		got := request(t, http.MethodPost, "http://"+first+"/meridian.v1.Ledger/GetBalance", `{"account": "earth-1:1"}`,
			"Authorization", "Bearer "+code, "Content-Type", "application/json")
		if got.status != http.StatusUnauthorized {
			t.Errorf("the link's code, used as a token, got %d %s", got.status, got.body)
		}
	}

	p, lasting := newPage(t), holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:1"}).Secret
	p.do(chromedp.Navigate(console.Link(first, lasting)))
	p.await("#sign-in", "That link holds a token")
	p.lacks("Holder 1", lasting)
}

// A link that was given up on would stay in the history, unused.
func TestALinkWaitsForAMajority(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1})
	p, issued := newPage(t), holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:1", Link: true})
	labtest.Fault(t, l, "kill", "earth-1/2", "")
	labtest.Fault(t, l, "kill", "earth-1/3", "")
	p.do(chromedp.Navigate(console.Link(l.Replica(0, 0).API, issued.Secret)))
	p.await("#contact", "Not signed in yet.")
	labtest.Fault(t, l, "restart", "earth-1", "")
	p.await("#balance", "Holder 1")
}

func TestARevokedTokensPageEndsWhileAReplicaIsCutOff(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1})
	h := holder{page: newPage(t), lab: l}
	id := h.follow(&api.IssueTokenRequest{Account: "earth-1:1"})
	h.await("#balance", "Holder 1")
	labtest.Fault(t, l, "isolate", "earth-1/1", "")
	// The page's own reads would learn of the revocation if one fell before its next round of status.
	h.intercept(`if (name !== "GetStatus" && !url.startsWith(location.origin)) throw new TypeError();`)
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	rig.Must(c.RevokeToken(t.Context(), &api.RevokeTokenRequest{Id: id}))(t)
	h.await("#sign-in", "The token has been withdrawn.")
	h.lacks("Holder 1")
}

func TestALinkWorksWhileItsReplicaIsCutOff(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1})
	p, issued := newPage(t), holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:1", Link: true})
	labtest.Fault(t, l, "isolate", "earth-1/1", "")
	p.do(chromedp.Navigate(console.Link(l.Replica(0, 0).API, issued.Secret)))
	p.await("#balance", "Holder 1")
}
