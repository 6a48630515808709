package cli_test

import (
	"bufio"
	"io"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestARepeatInAnOutageDoesNotDenyWhatItsRunHasPaid(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.write("wages.csv", "reference,from,to,amount,pay_date\na,mars:1,earth:1,3.10,2020-01-01\n")
	const pay = "pay --file wages.csv --run march --timeout "
	o.run(pay+"2m --ignore-column pay_date", 0, "")
	o.run("fault kill mars", 0, "")
	for timeout, interrupted := range map[string]bool{"1s": false, "2m": true} {
		repeat := o.command(pay + timeout)
		pipe, err := repeat.StderrPipe()
		o.check(err)
		o.check(repeat.Start())
		messages := bufio.NewReader(pipe)
		if _, err := messages.Peek(1); err == nil && interrupted { // it has said that it waits
			o.check(repeat.Process.Signal(os.Interrupt))
		}
		out, _ := io.ReadAll(messages)
		_ = repeat.Wait()
		if text := string(out); repeat.ProcessState.ExitCode() != exitUnsettled || strings.Contains(text, "Nothing was paid") || !strings.Contains(text, "same run name") {
			t.Errorf("the repeat ended with %v: %s", repeat.ProcessState, text)
		}
	}
}
