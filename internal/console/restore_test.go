//go:build long

package console_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// runBackup runs `meridian backup` on earth-1's only replica.
func runBackup(t *testing.T, l *lab.Lab, args ...string) {
	t.Helper()
	args = append([]string{"backup"}, append(args, "--replica", "earth-1/1", "--dir", l.Dir())...)
	if out, err := exec.CommandContext(t.Context(), labtest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestAHolderAfterARestore(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1})
	kept, doubtful, lost := signIn(t, l, "earth-1:1"), signIn(t, l, "earth-1:2"), signIn(t, l, "earth-1:3")
	reader := signIn(t, l, "earth-1:5")
	// A restore ends every token that its backup lacks, so this one has the tokens and none of the payments.
	// One more write first puts on disk that the last holder's token is committed.
	holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:4"})
	backup := filepath.Join(t.TempDir(), "backup")
	runBackup(t, l, "create", backup)
	kept.payTen("rent")
	kept.await("#paid", "Accepted.")
	doubtful.intercept(loseAnswer)
	doubtful.payTen("rent")
	doubtful.await("#paid", inDoubt)
	peer := rig.Must(l.Client(network.Earth2))(t)
	defer peer.Close()
	labtest.Await(t, "both payments to reach earth-2", func() bool {
		return rig.Must(peer.GetBalance(t.Context(), &api.GetBalanceRequest{Account: "earth-1:99"}))(t).FinalMinor == int64(labtest.Balance)+20_00
	})
	labtest.Fault(t, l, "blackout", "earth-1", "")
	lost.payTen("rent")
	lost.await("#paid", "Accepted.")
	reader.sell(120)
	reader.await("#balance", "1,001.20")
	reader.click("#statement .older")
	const listed = `document.querySelectorAll("#statement [data-id]").length`
	reader.until(listed + " === 100")

	labtest.Fault(t, l, "kill", "earth-1", "")
	labtest.Fault(t, l, "wipe", "earth-1", "")
	runBackup(t, l, "restore", backup, "--discard=vault", "--keep-tokens", "--yes")
	labtest.Fault(t, l, "restart", "earth-1", "")
	kept.await("#account-problem", "The outpost is being repaired")
	kept.payTen("rent")
	kept.await("#paid", unchecked+" The outpost is being repaired")
	labtest.Fault(t, l, "restore", "earth-1", "")

	lost.await("#paid", "Check your statement.")
	lost.await("#balance", "1,000.00")
	reader.until(listed + " === 1") // its opening

	// Its key is gone, and the payment is not.
	doubtful.intercept("")
	doubtful.await("#paid", asked)
	doubtful.paid(1)

	// As when the match is too far back for the page to see, so that only the outpost knows of it.
	kept.intercept(`if (name === "GetStatement" && body.includes('"limit":500')) return Response.json({entries: []});`)
	kept.payTen("rent")
	kept.await("#paid .matches", "rent")
	kept.paid(1)
	kept.submit("#again", "amount", "10")
	kept.await("#paid", "Accepted.")
	kept.paid(2)
	if id := kept.eval(`document.querySelector("#paid .link").textContent`); !regexp.MustCompile(`^earth-1-\d+\.[0-9a-f]+$`).MatchString(id) {
		t.Errorf("the new payment's id is %q", id)
	}
	kept.click("#paid .link")
	kept.await("#statement .details", "Amount10.00")
	kept.fitsPhones()

	// As when a restore from a last disk has given the payment another id, or has lost it.
	kept.intercept(`if (name === "GetPayment") return Response.json({message: "not_found: it names no entry"}, {status: 404});`)
	kept.await("#paid", "Check your statement.")
}

func TestWhatWasSetAsideIsFollowedThroughARestore(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1})
	kept, lost := signIn(t, l, "earth-1:1"), signIn(t, l, "earth-1:2")
	holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:3"}) // so that the backup has both tokens
	backup := filepath.Join(t.TempDir(), "backup")
	runBackup(t, l, "create", backup)
	kept.setAside(loseAnswer)
	peer := rig.Must(l.Client(network.Earth2))(t)
	defer peer.Close()
	labtest.Await(t, "the payment to reach earth-2", func() bool {
		return rig.Must(peer.GetBalance(t.Context(), &api.GetBalanceRequest{Account: "earth-1:99"}))(t).FinalMinor == int64(labtest.Balance)+10_00
	})
	labtest.Fault(t, l, "blackout", "earth-1", "")
	lost.setAside(loseAnswer)
	lost.intercept("")
	lost.await("#paid", "What you set aside was paid.")

	labtest.Fault(t, l, "kill", "earth-1", "")
	labtest.Fault(t, l, "wipe", "earth-1", "")
	runBackup(t, l, "restore", backup, "--discard=vault", "--keep-tokens", "--yes")
	labtest.Fault(t, l, "restart", "earth-1", "")
	labtest.Fault(t, l, "restore", "earth-1", "")

	lost.await("#paid", "Set aside, and still not known.")
	lost.click("#paid .resend")
	lost.await("#paid", "Accepted. 10.00")
	lost.paid(1)

	kept.intercept("")
	kept.await("#paid", "What you set aside seems to have been paid.")
	kept.click("#paid .link")
	kept.await("#statement .details", "Memorent")
	kept.payTen("rent")
	kept.await("#paid", asked)
	kept.paid(1)
}
