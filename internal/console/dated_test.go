//go:build long

package console_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestADatedPaymentShowsAsDueUntilItIsReleased(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1, Speed: 1}) // so that only the leap below brings the date
	payer, payee := signIn(t, l, "earth-1:1"), signIn(t, l, "earth-1:99")
	payer.submit("#pay", "to", "earth-1:99", "amount", "10", "release_at", "2020-01-01T00:00")
	payer.await("#paid", "Refused. The time from which the payee can spend it has passed.")
	payer.submit("#pay", "release_at", l.Network.Genesis.Add(55*time.Minute).UTC().Format("2006-01-02T15:04"))
	payer.await("#paid", "It should reach the payee's account in about")
	payer.await("#balance", "990.00")

	payee.await("#balance", "10.00 more has been paid for a later date.")
	payee.await(".statement", "due ")
	labtest.Fault(t, l, "clock", "earth-1", "3300000")
	payee.await("#balance", "1,010.00")
	payer.await("#paid", "It has reached the payee's account.")
}
