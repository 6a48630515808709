package cli_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

const twoOutposts = `
[[outpost]]
name = "earth"
[[outpost]]
name = "mars"
replicas = 1
[[link]]
between = ["earth", "mars"]
delay = "10s"
rate = "2 Mbit/s"
`

// operator runs the real program in a folder of its own.
type operator struct {
	t   *testing.T
	dir string
	ids map[string]bool // of the payments that had to be new
	env []string        // for its commands, beside the test's own
}

func newOperator(t *testing.T) *operator {
	t.Parallel()
	o := &operator{t: t, dir: t.TempDir(), ids: map[string]bool{}}
	o.write("network.toml", twoOutposts)
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,100.00\nmars:1,Greenhouse,0\n")
	t.Cleanup(func() {
		if l, err := lab.Attach(filepath.Join(o.dir, ".meridian")); err == nil {
			_ = l.Destroy()
		}
	})
	return o
}

func (o *operator) check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o *operator) write(name, text string) {
	o.check(os.WriteFile(filepath.Join(o.dir, name), []byte(text), 0o600))
}

func (o *operator) command(line string) *exec.Cmd {
	cmd := exec.Command(labtest.Binary(o.t), strings.Fields(line)...)
	cmd.Dir, cmd.Env = o.dir, append(os.Environ(), o.env...)
	return cmd
}

// run checks a command's exit code, and that its output has the wanted text. It gives stdout.
func (o *operator) run(line string, code int, want string) []byte {
	o.t.Helper()
	var stderr bytes.Buffer
	cmd := o.command(line)
	cmd.Stderr = &stderr
	out, _ := cmd.Output()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out)+stderr.String(), want) {
		o.t.Fatalf("meridian %s: %v, want %d and %q:\n%s%s", line, cmd.ProcessState, code, want, out, &stderr)
	}
	return out
}

// awaitOutput repeats a command with a short deadline of its own, until it has had the time to give the wanted text.
func (o *operator) awaitOutput(line string, code int, want string) {
	o.t.Helper()
	labtest.Await(o.t, fmt.Sprintf("meridian %s to give %d and %q", line, code, want), func() bool {
		cmd := o.command(line)
		out, _ := cmd.CombinedOutput()
		if got := cmd.ProcessState.ExitCode(); got != code && got != exitUnsettled {
			o.t.Fatalf("meridian %s: %v, want %d:\n%s", line, cmd.ProcessState, code, out)
		}
		return cmd.ProcessState.ExitCode() == code && strings.Contains(string(out), want)
	})
}

const exitUnsettled = 3

// outpostStatus has the fields that outside checks rely on.
type outpostStatus struct {
	Name          string
	FinalPosition uint64 `json:"final_position"`
	FinalHash     string `json:"final_hash"`
	Pending       uint64
	ReportedBy    string `json:"news_from"`
	Leader        int
	Replicas      []struct {
		PID            int
		Role, API, Dir string
	}
}

func (o *operator) status(flags string) []outpostStatus {
	o.t.Helper()
	var report struct{ Outposts []outpostStatus }
	out, _ := o.command("status --json " + flags).Output()
	o.check(json.Unmarshal(out, &report))
	return report.Outposts
}

// led gives an outpost's status once that names a leader. During an election, or if no replica answers in time, it names none.
func (o *operator) led(outpost int) (s outpostStatus) {
	o.t.Helper()
	labtest.Await(o.t, "a leader", func() bool {
		s = o.status("")[outpost]
		return s.Leader > 0
	})
	return s
}

// awaitFinal waits for both outposts to have the two accounts and one payment in their history.
func (o *operator) awaitFinal(flags string) (outposts []outpostStatus) {
	o.t.Helper()
	labtest.Await(o.t, "one history", func() bool {
		outposts = o.status(flags)
		earth := outposts[0]
		return earth.FinalPosition == 3 && earth.FinalHash == outposts[1].FinalHash && earth.Leader > 0 && earth.Replicas[earth.Leader-1].Role == "leader"
	})
	return outposts
}

const upSmall = "up --network network.toml --accounts accounts.csv --base-port 0 --json"

func TestUpPayFaultDownUp(t *testing.T) {
	o := newOperator(t)
	o.run("status", 1, "start one with `meridian up`")
	var up struct{ Curl, Console string }
	o.check(json.Unmarshal(o.run(upSmall+" --detach", 0, "/console/#token="), &up))
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this needs curl")
	}
	curl := func(paidBefore bool) {
		t.Helper()
		var answer struct {
			Outcome  string
			Replayed bool
		}
		out, inDoubt := labtest.Settle(t, "sh", "-c", up.Curl+" --noproxy '*'")
		if err := json.Unmarshal(out, &answer); err != nil || answer.Outcome != api.OutcomeAccepted || answer.Replayed != paidBefore && (paidBefore || !inDoubt) {
			t.Fatalf("%s: %v\n%s", up.Curl, err, out)
		}
	}
	curl(false)
	earth := o.awaitFinal("")[0]
	leader := earth.Replicas[earth.Leader-1]
	if folder.Holder(leader.Dir) != leader.PID || leader.PID == 0 {
		t.Fatalf("%+v", earth)
	}

	// Through one replica's API, the other outpost is known only from its announcements.
	remote := fmt.Sprintf("--dir nowhere --api %s --token-file .meridian/admin/", leader.API)
	if mars := o.awaitFinal(remote + "earth.token")[1]; mars.ReportedBy != "earth" {
		t.Errorf("%+v", mars)
	}
	o.run("status "+remote+"mars.token", 1, "token")
	o.run("status --dir nowhere --api "+leader.API, 2, "--api needs --token-file")

	o.run("fault clock earth/2 -3600000 --json", 0, `"hit":["earth/2"]`)
	o.run("fault blackout pluto", 2, `no outpost "pluto"`)
	o.run("fault blackout earth>mars", 0, "")
	o.run("fault kill earth/1", 0, "")
	o.run("fault pause earth/3", 0, "")
	o.awaitOutput("status --timeout 300ms", 0, "earth>mars is blacked out")
	if replicas := o.status("--timeout 300ms")[0].Replicas; replicas[0].Role != "down" || replicas[0].PID != 0 || replicas[2].Role != "paused" {
		t.Errorf("%+v", replicas)
	}
	o.run("up", 1, "already running")
	pids := o.processes()
	o.run("down", 0, "Stopped")
	if anyAlive(pids) {
		t.Errorf("some of %v outlived down", pids)
	}
	o.run("status", 3, "no replica answers")
	o.run("status", 3, "is stopped; `meridian up` resumes it")
	o.run("pay earth:1 mars:1 1 --timeout 100ms", 3, "is stopped; `meridian up` resumes it")
	o.run("up --detach", 0, "earth>mars is blacked out")
	curl(true)
	if resumed := o.awaitFinal("")[0]; resumed.FinalHash != earth.FinalHash {
		t.Errorf("the hash was %s and is %s", earth.FinalHash, resumed.FinalHash)
	}
}

// processes lists all that `up` has started, the keeper too.
func (o *operator) processes() (pids []int) {
	dirs, err := filepath.Glob(filepath.Join(o.dir, ".meridian", "*"))
	o.check(err)
	for _, dir := range dirs {
		if pid := folder.Holder(dir); pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

func anyAlive(pids []int) bool {
	for _, pid := range pids {
		if _, alive := lab.UsageOf(pid); alive {
			return true
		}
	}
	return false
}

func TestNoChildOutlivesAForegroundUp(t *testing.T) {
	longtest.Slow(t)
	for name, end := range map[string]func(*operator, *os.Process){
		"Ctrl-C":  func(o *operator, up *os.Process) { o.check(up.Signal(syscall.SIGINT)) },
		"down":    func(o *operator, _ *os.Process) { o.run("down", 0, "Stopped") },
		"kill -9": func(o *operator, up *os.Process) { o.check(up.Kill()) },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			up := o.command(upSmall)
			out, err := up.StdoutPipe()
			o.check(err)
			o.check(up.Start())
			_, err = bufio.NewReader(out).ReadString('\n')
			o.check(err)
			// The hardest child to reach: another process started it, and it is paused.
			for _, action := range []string{"kill", "restart", "pause"} {
				o.run("fault "+action+" earth/2", 0, "")
			}
			pids := o.processes()
			end(o, up.Process)
			if err := up.Wait(); name == "kill -9" {
				labtest.Await(t, "the children to go", func() bool { return !anyAlive(pids) })
			} else if err != nil {
				t.Errorf("up: %v", err)
			}
			if len(pids) != 6 || anyAlive(pids) {
				t.Errorf("of %v, some are left: %v", pids, o.processes())
			}
		})
	}
}

// In capitals, localhost is a host name like any other: everything then uses
// TLS, and nothing leaves this machine.
func TestSeparateMachines(t *testing.T) {
	for _, mode := range []string{"production", "emulated"} {
		t.Run(mode, func(t *testing.T) {
			o := newOperator(t)
			n, err := network.Parse([]byte(twoOutposts))
			o.check(err)
			parts := []string{"node earth-1", "node earth-2", "node earth-3", "node mars-1"}
			if mode == "emulated" {
				n.Emulator, parts = &network.Emulator{}, append(parts, "emulator emulator")
			} else {
				n.Speed, n.Links[0].Delay, n.Links[1].Delay = 1, 0, 0
			}
			o.check(lab.Place(n, 0))
			t.Cleanup(lab.HoldPorts(n))
			text, err := n.Marshal()
			o.check(err)
			o.write("network.toml", strings.ReplaceAll(string(text), "127.0.0.1", "LOCALHOST"))
			o.run("init --network network.toml --accounts accounts.csv --dir made", 0, "meridian node --dir")
			o.run("up --dir made", 1, "meridian node")
			o.check(os.Rename(filepath.Join(o.dir, "made", "admin"), filepath.Join(o.dir, "laptop")))
			for _, part := range parts {
				command, name, _ := strings.Cut(part, " ")
				o.startMoved(command, name)
			}

			l, err := lab.Attach(filepath.Join(o.dir, "laptop"))
			o.check(err)
			c, err := l.Client(0)
			o.check(err)
			defer c.Close()
			_, err = c.Pay(t.Context(), &api.Payment{Key: "k", From: "earth:1", To: "mars:1", AmountMinor: 1})
			o.check(err)
			o.awaitFinal("--dir laptop")
			remote := "status --dir nowhere --token-file laptop/mars.token --api " + l.Replica(1, 0).API
			o.awaitOutput(remote+" --ca laptop/ca.crt", 0, "leader")
			o.awaitOutput(remote+" --ca laptop/mars.ca.crt", 0, "leader")
			if mode == "emulated" {
				o.run("fault loss mars 5 --dir laptop", 0, "earth>mars, mars>earth")
				o.run("fault kill mars/1 --dir laptop", 1, "only link faults apply")
			} else {
				o.run("fault blackout mars --dir laptop", 1, "production network")
			}
		})
	}
}

// startMoved runs one part of a network from a folder that has been moved away from the others.
func (o *operator) startMoved(command, name string) {
	dir := filepath.Join(o.t.TempDir(), "moved")
	o.check(os.Rename(filepath.Join(o.dir, "made", name), dir))
	var log bytes.Buffer
	cmd := o.command(command)
	cmd.Args, cmd.Stderr = append(cmd.Args, "--dir", dir), &log
	o.check(cmd.Start())
	o.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		if _ = folder.ForgetWitness(dir); o.t.Failed() {
			o.t.Logf("%s:\n%s", name, &log)
		}
	})
}

func TestMistakesAreNamed(t *testing.T) {
	o := newOperator(t)
	o.write("typo.toml", strings.Replace(twoOutposts, "delay", "dealy", 1))
	o.write("twice.csv", "account,name,balance\nmars:1,A,1.00\nmars:1,B,2.00\n")
	o.run("up --network typo.toml", 1, `network file typo.toml: line 9: unknown key "link.dealy"`)
	o.run("up --network missing.toml --json", 1, `{"error":"network file: open missing.toml`)
	o.run("up --base-port 0 --accounts twice.csv", 1, "mars:1")
	o.run("up --base-port 65500", 1, "needs 58 ports")
	o.run("up --speed 0", 2, "--speed must be above 0")
	o.run("node", 1, "not a replica's folder")
	if _, err := os.Stat(filepath.Join(o.dir, ".meridian")); err == nil {
		t.Error("a start that failed left its folder behind")
	}
}

func TestExitCodesOfTheFrame(t *testing.T) {
	for line, want := range map[string]int{"": 2, "--help": 0, "help up": 0, "up --help": 0, "version --json": 0, "frobnicate": 2, "up --sped 3": 2, "fault kill": 2} {
		var stdout, stderr bytes.Buffer
		if code := cli.Run(t.Context(), strings.Fields(line), nil, &stdout, &stderr); code != want || (stdout.Len() > 0) != (want == 0) || (stderr.Len() > 0) != (want != 0) {
			t.Errorf("meridian %s: exit code %d, want %d\nstdout: %s\nstderr: %s", line, code, want, &stdout, &stderr)
		}
	}
}

func (o *operator) lab() *lab.Lab {
	l, err := lab.Attach(filepath.Join(o.dir, ".meridian"))
	o.check(err)
	return l
}
