package link

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

func TestOnlyARunOfUnknownVersionsAsksForAnUpgrade(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	w := production(t, 2, time.Second, true, nil)
	far, unknown := w.outposts[earth2].leader, append([]byte{0x41}, noise[:100]...)
	far.Log = slog.New(slog.NewTextHandler(&log, nil))
	for range 20 {
		far.Deliver(unknown)
		w.run(5 * time.Second)
	}
	if strings.Contains(log.String(), "upgrade") {
		t.Fatalf("damaged datagrams logged: %s", &log)
	}
	for range 20 {
		far.Deliver(unknown)
	}
	if strings.Count(log.String(), "refusing datagrams") != 1 {
		t.Errorf("a newer release logged: %s", &log)
	}
}

// The first outpost is gone. Its last watermarks count entries that nobody else has.
func TestARelayPassesOnTheWatermarkThatItCanUse(t *testing.T) {
	t.Parallel()
	w := production(t, 3, time.Second, true, nil)
	w.run(time.Minute)
	w.setDark(true, earth1, earth2)
	w.run(time.Minute)
	relay, last := w.outposts[earth2], w.outposts[luna]
	usable := StreamWatermark{Stream: earth1, Watermark: entry.Watermark{Count: relay.streams().Count(earth1), Time: entry.Stamp(time.Hour)}}
	for _, promise := range []bool{false, true} {
		newer := StreamWatermark{Stream: earth1, Watermark: entry.Watermark{Count: 1e6, Time: entry.Stamp(2 * time.Hour)}, Clock: 1, Promise: promise}
		relay.leader.announcer.hearWatermark(newer)
	}
	w.run(time.Minute)
	relay.holdings.Watermarks = append(relay.holdings.Watermarks, usable)
	w.until(3*time.Minute, func() bool { return last.relayed[usable] })
}
