//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/rig"
)

// The words that it watches for are false however slow the machine is.
func TestUpkeepShowsNoFalseAlarm(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 2, Replicas: 3})
	p.await("body:not(.stale) #links", "earth-2up")
	p.eval(`(window.shown = new Set(), new MutationObserver(() => {
		for (const words of ["has ever come", "damaged data"]) if (document.body.textContent.includes(words)) shown.add(words);
	}).observe(document.body, { subtree: true, childList: true, characterData: true }), "")`)
	for range 3 {
		for _, outpost := range []string{"earth-1", "earth-2"} {
			rig.Must(l.Fault(t.Context(), "kill", outpost+"/leader", ""))(t)
			rig.Must(l.Fault(t.Context(), "restart", outpost+"/leader", ""))(t)
			p.await("body:not(.stale) #attention", "Nothing.")
		}
	}
	operate(t, l, "replica add earth-1")
	p.await("#replicas tbody tr:nth-child(4)", "follower")
	if got := p.eval(`[...shown].join()`); got != "" {
		t.Errorf("the page has shown %q", got)
	}
}
