package cli

import (
	"strings"
	"testing"
	"time"
)

func TestAProgressBarWaitsItsTurnAndLeavesNothingBehind(t *testing.T) {
	var screen strings.Builder
	bar := &progress{to: &screen, due: time.Now().Add(time.Hour)}
	bar.showPart("Early", 0.1)
	bar.clear()
	for _, part := range []float64{0.5, 1.5} {
		bar.due = time.Time{}
		bar.showPart("Reading", part)
	}
	bar.clear()
	const want = "\rReading [===============               ] 50%\x1b[K\rReading [==============================] 100%\x1b[K\r\x1b[K"
	if screen.String() != want {
		t.Errorf("it drew %q", screen.String())
	}
}
