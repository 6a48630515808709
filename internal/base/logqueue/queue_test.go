package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestAnUnreadOutputCostsOnlyTheLinesThatDoNotFit(t *testing.T) {
	const lines = 3000
	in, out := io.Pipe()
	var q *Queue
	q = New(out, func(lines int) { fmt.Fprintln(q, "lost", lines) })
	for i := range lines {
		fmt.Fprintln(q, i, strings.Repeat("x", 1000))
	}
	q.Flush(time.Millisecond)

	read, kept := bufio.NewScanner(in), 0
	for ; read.Scan() && !strings.HasPrefix(read.Text(), "lost"); kept++ {
		if !strings.HasPrefix(read.Text(), fmt.Sprint(kept, " ")) {
			t.Fatalf("line %d is %.10q", kept, read.Text())
		}
	}
	if want := fmt.Sprint("lost ", lines-kept); read.Text() != want || kept < 1000 || kept > 1100 {
		t.Fatalf("%d lines were kept, and then came %q", kept, read.Text())
	}
}
