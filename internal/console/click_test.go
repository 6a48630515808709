//go:build long

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
)

// The other tests count on one click being one click, however the page moves. Here a decoy
// pushes the button aside and takes its place, five times over.
func TestAClickFollowsAButtonThatMoves(t *testing.T) {
	t.Parallel()
	p := newPage(t)
	p.do(chromedp.Navigate("data:text/html,<body></body>"))
	p.eval(`(() => {
		window.pressed = [];
		const add = (id) => document.body.prepend(Object.assign(document.createElement("button"), { id, textContent: id, style: "display: block" }));
		add("wanted");
		document.addEventListener("click", ({ target }) => pressed.push(target.id || target.tagName));
		document.addEventListener("mousedown", () => document.body.children.length <= 5 && add("decoy"));
	})()`)
	p.click("#wanted")
	p.eval(`document.getElementById("wanted").disabled = true`)
	p.click("#wanted")
	if got := p.eval("pressed"); got != "wanted" {
		t.Fatalf("the page saw clicks on %q, want one on the button", got)
	}
}
