//go:build long

package console_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// page is a tab of headless Chromium. An uncaught exception or a breach of the
// content security policy fails the test.
type page struct {
	t   *testing.T
	ctx context.Context
}

func newPage(t *testing.T, more ...chromedp.ExecAllocatorOption) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.WindowSize(1440, 900),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(2*time.Minute))
	options = append(options, more...)
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium won't start as root otherwise
	}
	allocator, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeBrowser)
	return watched(ctx, t, closeTab)
}

func watched(tab context.Context, t *testing.T, closeTab func()) *page {
	messages, done := chromedp.Console(tab), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Source == "security") {
				t.Errorf("the page: %v", m)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		<-done
	})
	return &page{t, tab}
}

func (p *page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// open goes to an address where the tab is not signed in, and pastes a token.
func (p *page) open(address, token string) {
	p.t.Helper()
	p.visit(address)
	p.submit("#sign-in", "token", token)
}

// visit goes to an address with no token in it.
func (p *page) visit(address string) {
	p.t.Helper()
	p.do(chromedp.Navigate("http://" + address + console.Path))
}

// intercept puts a script between the page and the outpost, until the next reload. It is the body
// of an async function, which has the call's name and body, and send to make the real request.
func (p *page) intercept(script string) {
	p.t.Helper()
	p.eval(`(real => window.fetch = async (url, options) => {
		const name = url.split("/").at(-1), body = options.body, send = () => real(url, options);
		%s
		return send();
	})(window.realFetch ??= fetch.bind(window))`, script)
}

// until waits for a script to give true. Like await, it outlasts a navigation, during which a script gets no answer.
func (p *page) until(script string) {
	p.t.Helper()
	labtest.Await(p.t, script, func() bool {
		holds, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+script+")"))
		if err != nil && !strings.Contains(err.Error(), "target navigated") {
			p.t.Fatal(err)
		}
		return err == nil && holds
	})
}

// lacks fails the test if the page or its storage holds some text.
func (p *page) lacks(texts ...string) {
	p.t.Helper()
	all := p.eval(`document.body.textContent + [...document.querySelectorAll("input")].map((e) => e.value) + JSON.stringify(sessionStorage)`)
	for _, text := range texts {
		if strings.Contains(all, text) {
			p.t.Errorf("the page holds %q", text)
		}
	}
}

// newTab opens another tab of the same browser.
func (p *page) newTab() *page {
	ctx, closeTab := chromedp.NewContext(p.ctx)
	p.t.Cleanup(closeTab)
	return &page{p.t, ctx}
}

// newTabFor opens a tab for a subtest, which spares it a browser of its own.
func (p *page) newTabFor(t *testing.T) *page {
	ctx, closeTab := chromedp.NewContext(p.ctx)
	return watched(ctx, t, closeTab)
}

// eval gives the value of a script as text.
func (p *page) eval(format string, args ...any) string {
	p.t.Helper()
	return rig.Must(chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(format, args...)+")")))(p.t)
}

// await waits until an element is shown and holds some text. It outlasts a reload.
func (p *page) await(selector, want string) {
	p.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => " " + e.textContent).join()`, selector)
	var got string
	defer func() {
		if p.t.Failed() {
			p.t.Logf("%s holds %q", selector, got)
		}
	}()
	labtest.Await(p.t, fmt.Sprintf("%q in %s", want, selector), func() bool {
		got, _ = chromedp.Run(p.ctx, chromedp.Evaluate[string](script))
		return got != "" && strings.Contains(got, want)
	})
}

// back presses Back a moment later, since a script whose page goes away gives no answer.
func (p *page) back() {
	p.eval("setTimeout(() => history.back(), 100)")
}

// click presses an element once, and fails if something covers it. It aims and presses in one turn of the page,
// since news, such as a new row of a statement, may rightly move what is below it between two turns.
func (p *page) click(selector string) {
	p.t.Helper()
	p.await(selector, "")
	if cover := p.eval(`(e => {
		e.scrollIntoView({ block: "nearest" });
		const [box] = e.getClientRects(), top = document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2);
		if (!e.contains(top)) return top?.outerHTML ?? "the edge of the window";
		e.focus();
		e.click();
		return "";
	})([...document.querySelectorAll(%q)].find((e) => e.checkVisibility()))`, selector); cover != "" {
		p.t.Fatalf("%s is covered by %.200s", selector, cover)
	}
}

// middleOf scrolls as little as it takes to show an element, and gives its middle on the screen.
func (p *page) middleOf(selector string) (x, y float64) {
	p.t.Helper()
	text := p.eval(`(e => (e.scrollIntoView({block: "nearest"}), (r => [r.x + r.width / 2, r.y + r.height / 2].join(" "))(e.getBoundingClientRect())))(document.querySelector(%q))`, selector)
	rig.Must(fmt.Sscan(text, &x, &y))(p.t)
	return x, y
}

// tap is a single press at a point, never the second of a double click.
func (p *page) tap(x, y float64) {
	p.t.Helper()
	p.do(chromedp.MouseClickXY(x, y))
}

// submit fills in a form's fields, given as names and values in turn, and presses its button.
func (p *page) submit(form string, fields ...string) {
	p.t.Helper()
	p.await(form, "")
	for i := 0; i < len(fields); i += 2 {
		p.eval(`document.querySelector(%q).elements[%q].value = %q`, form, fields[i], fields[i+1])
	}
	p.click(form + " button:first-of-type:not([inert])") // a dialog's button waits until it can have been read
}

func (p *page) fault(action, outpost string) {
	p.t.Helper()
	p.await("#faults", outpost)
	p.eval(`document.getElementById("fault-outpost").value = %q`, outpost)
	p.click("#faults [value=" + action + "]")
	p.await("#fault-result", "Done.")
}
