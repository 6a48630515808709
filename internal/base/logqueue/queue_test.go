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

// flaky fails its first writes.
type flaky struct {
	failures int
	io.Writer
}

func (f *flaky) Write(line []byte) (int, error) {
	if f.failures--; f.failures >= 0 {
		return 0, io.ErrClosedPipe
	}
	return f.Writer.Write(line)
}

func TestLinesThatCannotBeWrittenAreCounted(t *testing.T) {
	lost := make(chan int, 1)
	q := New(&flaky{3, io.Discard}, func(lines int) { lost <- lines })
	for range 4 {
		fmt.Fprintln(q, "a line")
	}
	q.Flush(time.Minute)
	if len(lost) != 1 || <-lost != 3 {
		t.Fatal("the three lines were not reported")
	}
}
