//go:build long

package cli_test

import (
	"testing"
)

// Mars loses its disks amid a shop's day. However it comes back, nothing that it had ended or paid back can be paid again.
func TestAShopsDayThroughARestore(t *testing.T) {
	t.Parallel()
	t.Run("vault", func(t *testing.T) {
		o := newRunbookOn(t, threeOutposts)
		shopsDay(o, true, func() {
			o.awaitOutput("payment cancel --payer mars:1 --key last --json", 0, `"vault":"stored"`)
			o.loseDisks("mars/1", "mars/2", "mars/3")
			o.run("backup restore --from-vault --replica mars/1 --yes", 0, "")
		})
	})
	t.Run("last disk", func(t *testing.T) {
		o := newRunbook(t)
		shopsDay(o, true, func() {
			o.awaitCaughtUp(o.lab().Replica(mars, 1))
			o.loseDisks("mars/1", "mars/3")
			o.run("fault kill mars/2", 0, "")
			o.run("backup create survivor --replica mars/2", 0, "")
			o.run("backup restore survivor --replica mars/2 --yes", 0, "")
		})
	})
	t.Run("old backup", func(t *testing.T) {
		o := newRunbook(t)
		shopsDay(o, false, func() {
			o.loseDisks("mars/1", "mars/2", "mars/3")
			o.run("backup restore monday --replica mars/1 --yes", 0, "")
		})
	})
}

func shopsDay(o *operator, whole bool, restore func()) {
	for _, name := range []string{"Shop", "Leaver", "Pupil", "Idler"} {
		o.id("account open mars --balance 100.00 --name " + name)
	}
	o.awaitHealth(openings + 4) // Earth refuses a payee that it has not heard of
	captured, released := o.id("hold place mars:1 mars:2 60.00"), o.id("hold place mars:1 earth:1 7.00")
	open, inTheDark := o.id("hold place mars:1 mars:2 9.00"), o.id("hold place mars:1 earth:1 11.00")
	far := o.id("pay earth:1 mars:2 45.00 --wait final")
	o.run("payment cancel --payer mars:1 --key early", 0, "Cancelled")
	o.run("backup create monday --replica mars/1", 0, "")

	sale := o.id("hold capture " + captured + " 45.00 --key sale")
	o.id("hold release " + released)
	o.id("refund " + sale + " 30.00")
	o.id("refund " + far + " 30.00")
	o.id("account close mars:3 --forward-to ceres:1")
	o.id("account limit mars:4 --per-day 10.00")
	o.id("pay mars:1 earth:1 1.00 --key paid --wait final")
	o.run("fault blackout mars", 0, "")
	o.id("pay earth:1 mars:2 1.00")
	o.id("hold capture " + inTheDark + " --key dark")
	o.id("refund " + far + " 5.00 --key dark")

	restore()
	o.run("fault restore mars", 0, "")
	o.run("fault restart mars", 0, "")
	o.awaitStatus("mars recovered")

	// These two are replayed, or else were lost and are made now.
	o.id("hold capture " + inTheDark + " --key dark")
	o.id("refund " + far + " 5.00 --key dark")
	for _, hold := range []string{captured, released, inTheDark} {
		o.run("hold capture "+hold+" 1.00 --allow-duplicate", 1, "hold_ended")
	}
	o.run("hold list mars:2 --json", 0, `{"holds":[{"id":"`+open+`"`)
	o.run("hold list mars:1 --json", 0, `"count":1`)
	o.run("refund "+sale+" 15.01", 1, "exceeds_payment")
	o.run("refund "+far+" 30.00 --allow-duplicate", 1, "exceeds_payment")
	o.run("refund "+far+" --allow-duplicate --json", 0, `"amount_minor":"1000"`)
	o.run("pay mars:3 mars:1 1.00", 1, "account_closed")
	o.run("pay mars:4 mars:1 10.01", 1, "daily_limit")
	o.run("pay mars:1 mars:2 2.00 --key early --allow-duplicate", 1, "cancelled")
	o.run("payment cancel --payer mars:5 --key unused", 0, "Cancelled")
	if whole {
		o.run("hold capture "+captured+" 45.00 --key sale", 0, "Already accepted")
		o.run("payment cancel --payer mars:1 --key paid --json", 1, `"outcome":"accepted"`)
	} else {
		o.run("hold capture "+captured+" 45.00 --key sale", 1, "possible_duplicate")
		o.run("hold capture "+captured+" 45.00 --key sale --allow-duplicate", 1, "hold_ended")
		for range 2 {
			o.run("payment cancel --payer mars:1 --key paid --json", exitUnsettled, `"outcome":"unknown"`)
			o.run("payment cancel --payer mars:1 --key paid --json", exitUnsettled, `"keys_lost_until":"20`)
			o.run("pay mars:1 earth:1 1.00 --key paid", 1, "possible_duplicate")
			o.run("pay mars:1 earth:1 1.00 --key paid --allow-duplicate", 1, "")
		}
	}
	o.run("balance mars:1 --json", 0, `"available_minor":"9996400"`)
	o.id("hold capture " + open)
	o.id("pay mars:1 ceres:1 1.00 --wait final")
	o.run("balance ceres:1 --json", 0, `"final_minor":"10100"`)
	o.run("verify", 0, "")
}
