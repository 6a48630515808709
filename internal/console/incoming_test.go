//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestDatedMoneyAndOpenHoldsAreListedApartFromTheStatement(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1})
	operate(t, l, "pay earth-1:1 earth-1:99 10.00 --release-at +30d")
	operate(t, l, "pay earth-2:1 earth-1:99 20.00 --release-at +30d")
	operate(t, l, "hold place earth-1:2 earth-1:99 7.00")
	h := signIn(t, l, "earth-1:99")
	h.await("#balance", "30.00 more has been paid for a later date.")
	h.await("#incoming", "10.00 from earth-1:1It is due ")
	h.await("#incoming", "20.00 from earth-2:1It is due ")
	h.lacks("more on its way", "in later payments")
	h.await("#holds", "Hold of 7.00 from earth-1:2")
	h.click("#holds .link")
	h.await("#statement", "Capture…")
}

func TestTheQuestionAboutARepeatGivesTheDueDate(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	operate(t, l, "pay earth-1:1 earth-1:2 10.00 --release-at +30d")
	p.submit("#pay", "from", "earth-1:1", "to", "earth-1:2", "amount", "10.00")
	p.await(".matches", "Due ")
}

func TestAnIDInCapitalsIsFound(t *testing.T) {
	t.Parallel()
	_, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	p.submit("#look-up", "what", "EARTH-1-1")
	p.await("#found", "open earth-1-1")
}

func TestNoLightTimeOnTheMapCoversAnother(t *testing.T) {
	t.Parallel()
	_, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	p.eval(`import("./map.js").then(({ drawMap }) => {
		const outposts = [..."abcd"].map((name) => ({ name, alarms: [], roles: [], tone: "" }));
		const links = [{ from: "a", to: "c", delay: 60 }, { from: "b", to: "d", delay: 60 }];
		document.body.appendChild(drawMap({ outposts, links, outgoing: [] }, 800)).id = "crossed";
	})`)
	p.until(`document.querySelector("#crossed")`)
	if covered := p.eval(`(([a, b]) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom)(
		[...document.querySelectorAll("#crossed .light-time rect")].map((r) => r.getBoundingClientRect()))`); covered != "false" {
		t.Error("the labels of two links that cross overlap")
	}
}
