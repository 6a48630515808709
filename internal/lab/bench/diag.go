package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

func cpuNow() (busy, steal, all float64) {
	b, _ := os.ReadFile("/proc/stat")
	for i, f := range strings.Fields(strings.SplitN(string(b), "\n", 2)[0])[1:9] {
		v, _ := strconv.ParseFloat(f, 64)
		all += v
		if i == 7 {
			steal += v
		} else if i != 3 && i != 4 {
			busy += v
		}
	}
	return
}

func sizeOf(pattern string) (n int64) {
	names, _ := filepath.Glob(pattern)
	for _, name := range names {
		if i, err := os.Stat(name); err == nil {
			n += i.Size()
		}
	}
	return n >> 20
}

func (c *conjunction) diag(over <-chan struct{}, returned time.Time, l *load) (rows []string) {
	b0, s0, a0 := cpuNow()
	dir := os.Getenv("X_DIR")
	for t := 21; ; t += 3 {
		more := sleepUntil(over, returned.Add(time.Duration(t)*time.Second))
		b, s, a := cpuNow()
		row := fmt.Sprintf("%d c%.0f/%.0f", t, 100*(b-b0)/(a-a0), 100*(s-s0)/(a-a0))
		b0, s0, a0 = b, s, a
		e, m, ce := c.progressOf(c.earth), c.progressOf(c.mars), c.progressOf(4)
		row += fmt.Sprintf(" e%d,%d m%d,%d,p%d c%d,%d a", c.backlog(e)/1e6, e.final/1e6, c.backlog(m)/1e6, m.final/1e6, sizeOf(dir+"/mars-1/data/*/streams/parked*"), c.backlog(ce)/1e6, ce.final/1e6)
		for i := range l.outposts {
			o := &l.outposts[i]
			o.mu.Lock()
			if o.window.micros != nil {
				row += fmt.Sprintf(" %.0f", o.window.ms(99))
			}
			o.window = newDurations()
			o.mu.Unlock()
		}
		if rows = append(rows, row); !more {
			return rows
		}
	}
}

func (c *conjunction) diagEnd(rows []string) {
	out := strings.Join(rows, "\n") + "\n"
	for _, name := range []string{"dark_payments_per_s", "catchup_s", "ack_p50_ms", "ack_p99_ms", "ack_max_ms", "mars_time", "mars_cpu"} {
		if fs, ok := c.report.Figures.Get(name).(Figures); ok {
			for _, f := range fs {
				out += fmt.Sprintf("%.11s %.2f ", f.Name, f.Value)
			}
		} else {
			out += fmt.Sprintf("%.9s %.0f ", name, c.report.Figures.Get(name))
		}
	}
	fmt.Println(out)
	if os.Getenv("X_FULL") == "" {
		_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
		time.Sleep(time.Second)
	}
}
