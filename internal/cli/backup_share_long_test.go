//go:build long && linux

package cli_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/labtest"
)

// onShare gives a command whose system calls of some kinds are slow or refused, as a mounted share's can be.
func (o *operator) onShare(line, calls, effect string) *exec.Cmd {
	strace, err := exec.LookPath("strace")
	if err != nil {
		o.t.Skip("strace stands in for the share")
	}
	cmd := o.command(line)
	cmd.Path, cmd.Args = strace, append([]string{"strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=" + calls, "-e", "inject=" + calls + ":" + effect}, cmd.Args...)
	return cmd
}

func TestABackupToAShare(t *testing.T) {
	o := newFundedMars(t)
	o.run("pay mars:1 earth:1 1 --timeout 2m", 0, "")
	for _, refusal := range []string{"EPERM", "EINVAL", "ENOSYS"} {
		if out, err := o.onShare("backup create "+refusal+" --replica mars/1", "fchownat,fchown", "error="+refusal).CombinedOutput(); err != nil {
			t.Errorf("a share that answers chown with %s: %v\n%s", refusal, err, out)
		}
		o.run("backup verify "+refusal, 0, "is whole")
	}

	// A share that is not mounted is a plain folder, so --on refuses it, and names the file system that it is really on.
	o.check(os.Mkdir(o.path("share"), 0o700))
	refusal, err := o.command("backup create share/mars --on share --replica mars/1").CombinedOutput()
	mount := regexp.MustCompile(`is mounted at (\S+), not at`).FindSubmatch(refusal)
	if left, _ := os.ReadDir(o.path("share")); err == nil || mount == nil || len(left) > 0 {
		t.Fatalf("it leaves %v beneath the share, with %v: %s", left, err, refusal)
	}
	o.run("backup create share/mars --replica mars/1 --on "+string(mount[1]), 0, "Backed mars up")
	o.run("backup verify share/mars", 0, "is whole")

	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		to, out := "slow-"+signal.String(), new(strings.Builder)
		slow := o.onShare("backup create "+to+" --replica mars/1", "fsync,fdatasync", "delay_enter=300000")
		slow.Stdout, slow.Stderr = out, out
		o.check(slow.Start())
		labtest.Await(t, "the backup to begin", func() bool {
			_, err := os.Stat(o.path(to + "/lock"))
			return err == nil
		})
		time.Sleep(300 * time.Millisecond)
		o.check(slow.Process.Signal(signal))
		if err := slow.Wait(); err == nil || signal == syscall.SIGTERM && !strings.Contains(out.String(), "interrupted") {
			t.Errorf("%v gives %v: %s", signal, err, out)
		}
		o.run("backup verify "+to, 1, "not a whole backup")
		o.run("backup create "+to+" --replica mars/1", 0, "Backed mars up")
		o.run("backup verify "+to, 0, "is whole")
	}
}
