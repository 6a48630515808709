package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

type payCommand struct {
	From   string `arg:"" optional:"" help:"The payer's account, such as earth-1:7."`
	To     string `arg:"" optional:"" help:"The payee's account."`
	Amount string `arg:"" optional:"" help:"Such as 12.50."`

	keyFlag
	Memo      string  `type:"text" placeholder:"M" help:"Up to 140 characters, which the payee sees."`
	PayeeName string  `placeholder:"N" help:"Refuse the payment unless the payee's account has this name."`
	ReleaseAt *string `placeholder:"TIME" help:"Debit the payer now, and let the payee spend it only from this time, even in a blackout. A time is UTC unless it has an offset, and +3d counts from acceptance. With --file, it dates every row."`
	detailsFlags
	duplicateFlag
	waitFlags

	Sheet sheetFlags `embed:"" group:"sheet"`
}

func (*payCommand) Help() string {
	return `Pays at the payer's home outpost. "Accepted" means saved on most of that outpost's disks. It exits with 1 if the payment is refused, and with 3 if it is not settled or --wait runs out: run it again with the same key.

With --file, the whole sheet is checked before anything is paid. Keys come from the run and each row's reference, so the sheet can be sorted, fixed and run again. Nothing is paid if a row differs from what its reference has paid, or repeats a payment of the last 5 days.

Examples:

	meridian pay earth-1:1 mars:42 12.50 --memo "Seed potatoes" --key order-1041
	meridian pay earth-1:1 mars:42 310.00 --end-to-end-id inv-1041 --remittance "Seed potatoes, March"
	meridian pay earth-1:1 mars:42 12.50 --wait spendable --timeout 2m
	meridian pay earth-1:1 mars:42 2400.00 --release-at +3d --key wages-42-march
	meridian pay --file march.xlsx --run payroll-2027-03 --dry-run
	meridian pay --file march.xlsx --run payroll-2027-03 --results paid.csv
	meridian pay --file pain001.xml --run suppliers-2027-03`
}

func (c *payCommand) Run(ctx context.Context, env *Env) (err error) {
	var release ledger.ReleaseTime
	if c.ReleaseAt != nil { // an empty one is most likely an unset shell variable, and must not pay at once
		if release, err = sheet.ParseRelease(*c.ReleaseAt); err != nil {
			return usagef("--release-at: %w", err)
		}
	}
	switch {
	case !c.Sheet.given():
		return c.payOne(ctx, env, release)
	case c.From != "" || c.Key != nil || c.Memo != "" || c.PayeeName != "" || c.Wait != "":
		return usagef("FROM, TO, AMOUNT, --key, --memo, --payee-name and --wait are for one payment, and can't go with a sheet's flags")
	case c.detailsFlags != detailsFlags{}:
		return usagef("--uetr, --end-to-end-id and --remittance are for one payment; a sheet has columns of those names")
	}
	return c.Sheet.pay(ctx, env, c.AllowDuplicate, release)
}

func (c *payCommand) payOne(ctx context.Context, env *Env, release ledger.ReleaseTime) error {
	if c.Amount == "" {
		return usagef("give FROM, TO and AMOUNT, as in `meridian pay earth-1:1 mars:42 12.50`, or a sheet with --file and --run")
	}
	amount, err := positiveAmount(c.Amount)
	if err = cmp.Or(err, checkText("--memo", c.Memo), checkText("--payee-name", c.PayeeName), c.checkDetails(), c.check()); err != nil {
		return err
	}
	r := &receipt{From: c.From, To: c.To, Amount: int64(amount), Memo: c.Memo, Details: c.sent()}
	if err := c.setKey(env, r); err != nil {
		return err
	}
	answer, err := c.send(ctx, env, r, release)
	if err := r.take(env, answer, err); err != nil {
		return err
	}
	var waitErr error
	if r.Outcome == api.OutcomeAccepted && c.Wait != "" {
		var seen *paymentReport
		if seen, waitErr = c.await(ctx, env, "", &api.GetPaymentRequest{Id: r.ID, Unreleased: true}); seen != nil {
			r.State, r.FinalPosition = seen.State, seen.FinalPosition
		}
		if _, explained := errors.AsType[*exitError](waitErr); waitErr != nil && !explained {
			waitErr = r.acceptedBut(fmt.Errorf("the wait ended: %w", waitErr))
		}
	}
	return cmp.Or(r.report(env, fmt.Sprintf("%s from %s to %s", words.Amount(amount), c.From, c.To)), waitErr)
}

func (c *payCommand) send(ctx context.Context, env *Env, r *receipt, release ledger.ReleaseTime) (*api.Answer, error) {
	if _, _, err := env.account(ctx, c.To); err != nil {
		return nil, err
	}
	home, err := env.home(ctx, c.From)
	if err != nil {
		return nil, err
	}
	payment := c.addTo(&api.Payment{Key: r.Key, From: c.From, To: c.To, AmountMinor: r.Amount, Memo: c.Memo, PayeeName: c.PayeeName, AllowDuplicate: c.AllowDuplicate})
	if release == 0 {
		return home.Pay(ctx, payment)
	}
	at, after := release.Fields()
	answer, err := home.PayDated(ctx, &api.DatedPayment{Payment: payment, ReleaseAt: at, ReleaseAfter: after})
	if r.ReleaseAt = optionalTime(at); answer.GetId() != "" && after != nil {
		asking, cancel := context.WithTimeout(ctx, payeePatience)
		defer cancel()
		found, _ := home.GetPayment(asking, &api.GetPaymentRequest{Id: answer.Id, Unreleased: true}) // the receipt is good without the time
		r.ReleaseAt = optionalTime(found.GetEntry().GetReleaseAt())
	}
	return answer, err
}
