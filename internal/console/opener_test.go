//go:build long

package console_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// foreignFiles are a site that looks for a console's document of its own origin, through the window that opened it and through a service worker.
var foreignFiles = map[string]string{
	"/blank": `<p>`,
	"/wait":  `<script>fetch("/next").then((r) => r.text()).then((url) => location = url)</script>`,
	"/look": `<script type="module">
		let found = "";
		try { if (opener.frames[0].frames[0].fetch) found += " through the opener"; } catch {}
		await navigator.serviceWorker.register("/worker.js");
		navigator.serviceWorker.onmessage = ({ data }) => fetch("/found", { method: "POST", body: found + data });
		(await navigator.serviceWorker.ready).active.postMessage({});
	</script>`,
	"/worker.js": `onmessage = async ({ source }) => {
		await clients.claim();
		source.postMessage((await clients.matchAll()).some((c) => c.url.includes("/console/")) ? " through a worker" : "");
	};`,
}

// A relay outlives its replica and carries the token, so whoever gets that replica's address must not reach it.
func TestAPageAtARemovedReplicasAddressCannotReachItsRelay(t *testing.T) {
	t.Parallel()
	if ways := reachFromRemoved(t, 1); ways != "" {
		t.Errorf("the foreign page reached the relay%s", ways)
	}
}

func TestKnownIssueAPageAtARemovedReplicasAddressReachesAConsoleThatIsOpenFromThere(t *testing.T) {
	t.Parallel()
	ways := reachFromRemoved(t, 0)
	knowntest.ExpectFailure(t, ways == "", "the foreign page reached the console%s", ways)
}

// reachFromRemoved opens the console at slot 0, which comes to call through a relay from slot 1. Once both
// are removed, it serves foreignFiles at one's address, and gives the ways in which they reached the console.
func reachFromRemoved(t *testing.T, slot network.Slot) string {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	next, found := make(chan string, 1), make(chan string, 1)
	site := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/next":
			select {
			case url := <-next:
				fmt.Fprint(w, url)
			case <-r.Context().Done():
			}
		case "/found":
			ways, err := io.ReadAll(r.Body)
			if err != nil {
				t.Error(err)
			}
			found <- string(ways)
		case "/worker.js":
			w.Header().Set("Content-Type", "text/javascript")
		}
		fmt.Fprint(w, foreignFiles[r.URL.Path])
	})
	elsewhere := httptest.NewServer(site)
	t.Cleanup(elsewhere.Close)
	p := newPage(t)
	p.do(chromedp.Navigate(elsewhere.URL + "/blank"))
	p.eval(`void open("/wait")`)
	p.open(l.Replica(0, 0).API, rig.Must(l.Admin.Token(network.Earth1))(t))
	p.eval(`void Object.defineProperty(document, "hidden", { value: false })`) // the other tab is in front
	p.await("#clock", "from earth-1/1")
	for gone := 1; gone <= 2; gone++ {
		operate(t, l, "replica add earth-1")
		p.await("#replicas tbody tr:nth-child(2)", "MB")
		operate(t, l, fmt.Sprint("replica remove earth-1/", gone))
		p.await("#clock", fmt.Sprint("from earth-1/", gone+1))
	}

	successor := &httptest.Server{Listener: rig.Must(net.Listen("tcp", l.Reread().Replica(0, slot).API))(t), Config: &http.Server{Handler: site}}
	successor.Start()
	t.Cleanup(successor.Close)
	next <- successor.URL + "/look"
	labtest.Await(t, "the foreign page to report", func() bool { return len(found) > 0 })
	return <-found
}
