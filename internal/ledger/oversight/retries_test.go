package oversight_test

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/restoring"
)

// payAlone sends one operator's payment, which nobody has approved.
func (d desk) payAlone(atomic bool, amount entry.Amount, allowDuplicate bool) (ledger.Answer, error) {
	row := RowFrom(1, amount)
	row.Key, row.AllowDuplicate = "row", allowDuplicate
	batch := &ledger.Batch{
		Token: tokenOf["ann"], Requests: []ledger.Request{row},
		Act: &oversight.Act{Call: "Pay", Person: "ann", Fields: fmt.Append(nil, amount), Need: oversight.UnderRule},
	}
	if atomic {
		batch.Atomic, batch.Key = true, "batch"
	}
	p, err := ledger.Prepare(batch, d.Self)
	Must(d.t, err)
	p.Done = func() {}
	d.Commit(ledger.Proposals{p}.Command(d.Writes, d.Clock), ledger.Proposals{p})
	return p.Receipt.Answers[0], p.Err
}

func singlyAndAtomically(t *testing.T, test func(d desk, atomic bool)) {
	for _, atomic := range []bool{false, true} {
		t.Run(fmt.Sprint("atomic=", atomic), func(t *testing.T) { test(desk{NewFoundedOutposts(t)[Earth], t}, atomic) })
	}
}

func TestARetryNeedsNoApprovalForItsFirstAnswer(t *testing.T) {
	singlyAndAtomically(t, func(d desk, atomic bool) {
		first, err := d.payAlone(atomic, 5, false)
		Must(d.t, err)
		Must(d.t, d.setRule(oversight.Setting{Rule: oversight.Rule{On: true}}))
		again, err := d.payAlone(atomic, 5, false)
		Must(d.t, err)
		first.Replayed = true
		Want(d.t, "the retry", again, first)
	})
}

// A refusal on an outpost's last disk is in doubt after the restore, so its key can be decided again.
func TestARefusalInDoubtLetsNobodyPayAlone(t *testing.T) {
	singlyAndAtomically(t, func(d desk, atomic bool) {
		const tooMuch = OpeningBalance + 1
		d.Commit(restoring.TailMark(), nil)
		refused, err := d.payAlone(atomic, tooMuch, false)
		Must(d.t, err)
		Want(d.t, "the first answer", refused.Reason, ledger.InsufficientFunds)
		d.Commit(restoring.TailMark(), nil) // which leaves the earlier tail's refusals in doubt
		d.Pay(Account(Earth, 2), Account(Earth, 1), 1)
		Must(d.t, d.setRule(oversight.Setting{Rule: oversight.Rule{On: true}}))

		other, err := d.payAlone(atomic, 7, false)
		Must(d.t, err)
		Want(d.t, "another payment under the key", other.Reason, ledger.KeyReused)
		_, err = d.payAlone(atomic, tooMuch, true)
		Want(d.t, "the same payment, said to be new", err, oversight.ErrNeedsApproval)
		Want(d.t, "the balance", d.BalanceOf(Account(Earth, 1)).Available, tooMuch)
	})
}
