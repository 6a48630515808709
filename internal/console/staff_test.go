//go:build long

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAKeyIsFoundWithTheSpacesOfAPaste(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	for i, key := range []string{"plain", "spaced", "spaced "} {
		rig.Must(c.Pay(t.Context(), &api.Payment{Key: key, From: "earth-1:2", To: "earth-1:3", AmountMinor: int64(i + 1)}))(t)
	}
	for key, says := range map[string]string{" plain ": "Amount0.01", "spaced\t": "Amount0.02", "spaced ": "Amount0.03", "other ": "Could not look that up."} {
		p.submit("#look-up", "what", "earth-1:2", "key", key)
		p.await("#found", says)
	}
}

func TestTheResultOfAFaultButtonClears(t *testing.T) {
	t.Parallel()
	_, p := start(t, lab.Options{Outposts: 2, Replicas: 1})
	p.fault("blackout", "earth-2")
	p.until(`document.getElementById("fault-result").textContent === ""`)
	p.await("#attention", "Cut in the emulator")
}

func TestSigningInAfterThePagesOwnReplicaHasDied(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1})
	h := signIn(t, l, "earth-1:1")
	h.await("#balance", "Holder 1")
	labtest.Fault(t, l, "kill", "earth-1/1", "")
	h.click("#sign-out")
	h.submit("#sign-in", "token", rig.Must(l.Admin.Token(network.Earth1))(t))
	h.await("#attention", "earth-1/1 is down.")
	h.lacks("Holder 1")

	code := holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:2", Link: true}).Secret
	h.eval(`location.hash = "token=%s"`, code)
	h.await("#balance", "Holder 2")
	h.lacks("Signed in as operator", code)
	h.payTen("")
	h.await("#paid", "Accepted.")

	labtest.Fault(t, l, "restart", "earth-1", "")
	h.do(chromedp.Reload())
	h.await("#balance", "990.00")

	// Nothing is below, so the time at which the last person's page was read says nothing.
	labtest.Fault(t, l, "kill", "earth-1", "")
	h.click("#sign-out")
	h.submit("#sign-in", "token", h.token)
	h.await("#contact", "Out of contact.")
	h.lacks("What is below")
}

// These are the stages that the simulator's tests of link states find, as the page words them.
func TestWhatIsSaidOfALink(t *testing.T) {
	t.Parallel()
	_, p := start(t, lab.Options{Outposts: 2, Replicas: 1})
	for _, c := range []struct{ verdict, figures, row, attention, figure string }{
		{`{state: "unknown"}`, `{backlog_entries: "7", catch_up: "600s"}`, "earth-2not known7", "Not known to get through: earth-1 → earth-2.", "10 minfor the link to earth-2, if it is up"},
		{`{state: "dark", missed: "900s"}`, `{backlog_entries: "7", catch_up: "600s"}`, "earth-2darkcontact missed7", "A planned contact has not come: earth-1 → earth-2.", "once it is back"},
		{`{state: "unknown", missed: "900s"}`, `{backlog_entries: "8", catch_up: "600s"}`, "earth-2not knowncontact missed8", "A planned contact has not come", "if it is up"},
		{`{state: "behind"}`, `{backlog_entries: "7", catch_up: undefined}`, "not known", "Behind: earth-1 → earth-2.", "Time to catch upNot known"},
		{`{state: "behind"}`, `{backlog_entries: "7", catch_up: undefined, shortfall: 0.4}`, "never", "Behind:", "Neverat this load: the link to earth-2 needs to carry 40% more"},
		{`{state: "unknown"}`, `{backlog_entries: "9", catch_up: "600s", state: undefined}`, "earth-2not known9", "Not known to get through", "Time to catch upNot known"}, // from the last release
	} {
		p.rewriteStatus(`Object.assign(status.link_states[0], ` + c.verdict + `); Object.assign(status.links[0], ` + c.figures + `)`)
		p.await("#figures", c.figure)
		p.await("#links tbody", c.row)
		p.await("#attention", c.attention)
	}
}

func TestAnOperatorSeesTheVaultFallBehind(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	const lag = `document.querySelector("#outposts tbody tr").cells[[...document.querySelectorAll("#outposts th")].findIndex((e) => e.textContent === "Vault lag")].textContent`
	p.until(`/ ms$/.test(` + lag + `)`)
	labtest.Fault(t, l, "unmount-vault", "earth-1", "")
	pay(t, l, &api.Payment{From: "earth-1:2", To: "earth-1:3", AmountMinor: 1})
	p.await("#attention", "Alarm at earth-1: vault.")
	p.until(`/ s$/.test(` + lag + `)`)
}
