//go:build long

package cli_test

import (
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
)

// payAtomically pays 1.00 from each of Mars's accounts given. It gives the first row's outcome, reason and id, or the id of its key's first answer.
func (o *operator) payAtomically(key string, payers ...string) string {
	o.t.Helper()
	c, err := o.lab().Client(mars)
	o.check(err)
	defer c.Close()
	batch := &api.PayBatchRequest{Atomic: true, Key: key}
	for _, payer := range payers {
		batch.Payments = append(batch.Payments, &api.Payment{From: payer, To: "earth:1", AmountMinor: 100})
	}
	response, err := c.PayBatch(o.t.Context(), batch)
	o.check(err)
	a := response.Answers[0]
	return strings.Join(strings.Fields(a.Outcome+" "+a.Reason+" "+a.Id+" "+a.FirstAnswer.GetId()), " ")
}

func TestKeysAndGuardsOfTheSecondReleaseAfterAnUpgrade(t *testing.T) {
	u := newUpgrade(t, labtest.SecondRelease(t))
	expect := func(want string, payers ...string) {
		t.Helper()
		if got := u.payAtomically("wages", payers...); got != want {
			t.Errorf("the batch of %v got %q, want %q", payers, got, want)
		}
	}
	u.id("account open mars:2 --name Bakery --balance 9.00")
	expect("accepted mars-3", "mars:1", "mars:2")
	u.entries += 3
	u.awaitHealth(u.entries)
	u.runInstalled("backup create monday --replica mars/leader")
	const lunch = "mars:1 earth:1 4.00 --memo Lunch --key "
	u.pay(lunch + "monday")
	u.pay(lunch + "tuesday")
	u.awaitHealth(u.entries)
	u.restoreMarsAsInstalled()
	u.payOnceRecovered("wednesday")

	u.restartOn(u.new, "mars/2")
	u.run("pay "+lunch+"monday", 1, "possible_duplicate")
	u.upgradeAll("mars")
	u.run("pay "+lunch+"monday", 1, "2 entries with the same fields")
	expect("accepted mars-3", "mars:1", "mars:2")
	expect("invalid key_reused mars-4", "mars:2")
	u.awaitHealth(u.entries)
	u.requireAgreement()
}
