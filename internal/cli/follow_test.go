package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/lab/labtest"
)

// till is the file that a feed is written to. It is told of each write.
type till struct {
	*os.File
	onWrite  func(text string) error
	unsynced bool
	onSync   func()
}

func (f *till) Write(p []byte) (int, error) {
	f.unsynced = f.unsynced || len(p) > 0
	return len(p), f.onWrite(string(p))
}

func (f *till) Sync() error {
	f.onSync()
	f.unsynced = false
	return nil
}

func TestAFeedsCursorIsNeverAheadOfItsOutput(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("fault blackout mars", 0, "")
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	file, err := os.Create(o.path("credits.jsonl"))
	o.check(err)
	defer file.Close()
	cursor := func() string {
		text, _ := os.ReadFile(o.path("till.cursor"))
		return string(text)
	}
	follow := func(ctx context.Context, out *till) {
		cli.Run(ctx, strings.Fields("statement earth:1 --follow --json --timeout 1m --cursor-file "+o.path("till.cursor")+" --dir "+o.path(".meridian")), nil, out, io.Discard)
	}

	// The first run dies as it prints the pending payment, which then becomes final.
	follow(t.Context(), &till{File: file, onSync: func() {}, onWrite: func(text string) error {
		if strings.Contains(text, "earth-2") {
			return errors.New("killed")
		}
		return nil
	}})
	start := cursor()
	if start == "" {
		t.Fatal("the start was not saved before the first page was printed")
	}
	o.run("fault restore mars", 0, "")
	o.run("payment earth-2 --wait final --timeout 2m", 0, "")

	ctx, stop := context.WithCancel(t.Context())
	printed, out := "", &till{File: file}
	out.onWrite = func(text string) error { printed += text; return nil }
	out.onSync = func() {
		if out.unsynced && cursor() != start {
			t.Error("the cursor was saved before the output was synced")
		}
	}
	done := make(chan struct{})
	go func() { defer close(done); follow(ctx, out) }()
	labtest.Await(t, "the cursor to move", func() bool { return cursor() != start })
	stop()
	<-done
	if !strings.Contains(printed, `"id":"earth-2","state":"final"`) || out.unsynced {
		t.Errorf("after a restart the feed gave %q, and left output unsynced: %t", printed, out.unsynced)
	}
}

func TestAFeedThatResumesAfterATornRowBeginsANewLine(t *testing.T) {
	longtest.Slow(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a program read its own output")
	}
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --wait final --timeout 2m", 0, "")
	for i, before := range []string{"", "{}\n", `{"id":"ear`} {
		o.write("credits.jsonl", before)
		file, err := os.OpenFile(o.path("credits.jsonl"), os.O_WRONLY|os.O_APPEND, 0)
		o.check(err)
		feed := o.command(fmt.Sprintf("statement earth:1 --follow --json --since 1 --cursor-file %d.cursor", i))
		feed.Stdout = file
		o.check(feed.Start())
		var text []byte
		labtest.Await(t, "the payment", func() bool {
			text, _ = os.ReadFile(file.Name())
			return bytes.Contains(text, []byte("earth-2"))
		})
		o.check(errors.Join(feed.Process.Kill(), file.Close()))
		_ = feed.Wait()
		for n, line := range slices.Collect(bytes.Lines(text)) {
			if !json.Valid(line) && (n > 0 || string(line) != before+"\n" || before == "") {
				t.Errorf("after %q, line %d is %q", before, n+1, line)
			}
		}
	}
}
