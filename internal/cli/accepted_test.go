package cli_test

import (
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestAPaymentThatWasMadeNeverExitsAsAFailure(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("fault blackout mars", 0, "")
	o.run("token issue --account earth:1 --out holder.token", 0, "")

	log, err := os.Create(o.path("said"))
	o.check(err)
	defer log.Close()
	said := func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
	waiting := o.command("pay earth:1 mars:1 1 --key waits --wait final --token-file holder.token")
	waiting.Stderr = log
	o.check(waiting.Start())
	labtest.Await(t, "the wait", func() bool { return strings.Contains(said(), "Still waiting") })
	o.run("token revoke holder.token", 0, "")
	if err := waiting.Wait(); waiting.ProcessState.ExitCode() != exitUnsettled || !strings.Contains(said(), "--key waits") {
		t.Errorf("with its token revoked in the wait: %v\n%s", err, said())
	}

	reader, writer, err := os.Pipe()
	o.check(err)
	defer writer.Close()
	o.check(reader.Close())
	piped := o.command("pay earth:1 mars:1 1 --key piped --timeout 2m")
	piped.Stdout, piped.Stderr = writer, log
	if err := piped.Run(); piped.ProcessState.ExitCode() != exitUnsettled || !strings.Contains(said(), "--key piped") {
		t.Errorf("with a pipe that nobody reads: %v\n%s", err, said())
	}
}
