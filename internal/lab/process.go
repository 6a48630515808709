package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"meridian.example/meridian/internal/replica/folder"
)

const (
	logFile = "log"
	// quickPoll is for waits that a fault's timing depends on.
	quickPoll = 2 * time.Millisecond
	// killWait allows for a process that is in the middle of a slow fsync.
	killWait = time.Minute
	// reapWait is how long a dying process gets to close its sockets and be collected.
	reapWait = 2 * time.Second
)

// child is a process that is starting.
type child struct {
	name, log string
	logStart  int64
	exited    chan struct{}
	cmd       *exec.Cmd
}

func (l *Lab) spawn(current run, name, dir string, stdin *os.File, args ...string) (*child, error) {
	c := &child{name: name, log: filepath.Join(dir, logFile), exited: make(chan struct{})}
	log, err := os.OpenFile(c.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if c.logStart, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	c.cmd = exec.Command(current.Binary, append(args, "--dir", dir, "--run", current.ID)...)
	c.cmd.Stdout, c.cmd.Stderr, c.cmd.Dir = log, log, l.root
	if stdin != nil {
		c.cmd.Stdin = stdin
	}
	// Of two settings of a variable, the later counts.
	defaults := []string{"GOMAXPROCS=" + strconv.Itoa(l.threadsEach()), "MERIDIAN_ALL_UPGRADED=" + strconv.FormatBool(current.starting)}
	c.cmd.Env = slices.Concat(defaults, os.Environ(), current.Env)
	// In a session of its own it gets no Ctrl-C or hang-up from the terminal.
	c.cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := c.cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	go func() {
		_ = c.cmd.Wait() // await reports an early exit, and the log a later one
		close(c.exited)
	}()
	return c, nil
}

// threadsEach is twice a process's share of the cores, which leaves room for bursts. If each process
// used all the cores, every garbage collection would hold up the other processes.
func (l *Lab) threadsEach() int {
	const least = 6
	if n, _ := strconv.Atoi(os.Getenv("X_PROCS")); n > 0 {
		return n
	}
	cores := runtime.GOMAXPROCS(0)
	return min(cores, max(least, 2*cores/len(l.Replicas())))
}

// await returns once the child is ready. Otherwise the child is gone, and the error says why.
func (c *child) await(ctx context.Context, ready func() bool) error {
	err := poll(ctx, 5*quickPoll, func() (bool, error) {
		select {
		case <-c.exited:
			return false, fmt.Errorf("%v: %s", c.cmd.ProcessState, c.exitReason())
		default:
			return ready(), nil
		}
	})
	if err == nil {
		return nil
	}
	_ = c.cmd.Process.Kill() // it may have exited already
	<-c.exited
	return fmt.Errorf("%s did not start: %w (its log is %s)", c.name, err, c.log)
}

// exitReason is the line of the log that best explains an exit.
func (c *child) exitReason() string {
	text, _ := os.ReadFile(c.log)
	lines := strings.Split(string(bytes.TrimSpace(text[min(c.logStart, int64(len(text))):])), "\n")
	for _, line := range lines {
		if strings.HasPrefix(line, "panic: ") {
			return line
		}
	}
	return strings.TrimPrefix(lines[len(lines)-1], "meridian: ")
}

// signalHolder signals the process that runs from dir, and gives its pid, or 0 if there is none.
func signalHolder(dir string, signals ...syscall.Signal) (int, error) {
	pid := folder.Holder(dir)
	if pid == 0 {
		return 0, nil
	}
	// On Linux this pins the process, so if the pid still holds the lock
	// afterwards, no other process can get the signal.
	p, err := os.FindProcess(pid)
	if err != nil {
		return 0, err
	}
	defer func() { _ = p.Release() }()
	for _, signal := range signals {
		if folder.Holder(dir) != pid {
			break
		}
		if err := p.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return 0, fmt.Errorf("signal process %d: %w", pid, err)
		}
	}
	return pid, nil
}

// endProcess returns once nothing runs from dir.
func endProcess(dir string, kill bool) error {
	signals, wait := []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT}, stopWait
	if kill {
		signals, wait = []syscall.Signal{syscall.SIGKILL}, killWait
	}
	pid, err := signalHolder(dir, signals...)
	if pid == 0 {
		return err
	}
	if within(wait, func() bool { return folder.Holder(dir) != pid }) {
		// The kernel releases a dying process's lock a moment before it closes its sockets.
		within(reapWait, func() bool { fields := procStatus(pid); return fields["State:"] == "" || isZombie(fields) })
		return nil
	}
	if kill {
		return fmt.Errorf("process %d, running from %s, was killed and has not gone", pid, dir)
	}
	return endProcess(dir, true)
}

func within(limit time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return poll(ctx, quickPoll, func() (bool, error) { return done(), nil }) == nil
}

// Usage is a running process as the kernel sees it.
type Usage struct {
	RSS     int64 // bytes
	PeakRSS int64 // the most since it started; on macOS, the same as RSS
	Paused  bool
}

// UsageOf looks at a process. It reports false if there is none.
func UsageOf(pid int) (Usage, bool) {
	fields := procStatus(pid)
	rss, err := strconv.ParseInt(fields["VmRSS:"], 10, 64)
	peak, _ := strconv.ParseInt(fields["VmHWM:"], 10, 64)
	return Usage{RSS: rss << 10, PeakRSS: peak << 10, Paused: fields["State:"] == "T"}, err == nil && !isZombie(fields)
}

func isZombie(fields map[string]string) bool {
	return fields["State:"] == "Z" && fields["Threads:"] == "1"
}

// procStatus is /proc/PID/status, or as much of it as ps can tell where there is no /proc.
func procStatus(pid int) map[string]string {
	fields := map[string]string{}
	if pid == 0 {
		return fields
	}
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)); err == nil {
		for line := range strings.Lines(string(status)) {
			if words := strings.Fields(line); len(words) > 1 {
				fields[words[0]] = words[1]
			}
		}
	} else if !exists("/proc/self") {
		out, _ := exec.Command("ps", "-o", "state=", "-o", "rss=", "-p", strconv.Itoa(pid)).Output()
		if words := strings.Fields(string(out)); len(words) == 2 {
			fields = map[string]string{"State:": words[0][:1], "Threads:": "1", "VmRSS:": words[1], "VmHWM:": words[1]}
		}
	}
	return fields
}
