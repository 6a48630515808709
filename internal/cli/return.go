package cli

import (
	"cmp"
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
)

type returnCommand struct {
	Payment string  `arg:"" help:"The payment's id, such as earth-1-21001."`
	Amount  *string `arg:"" optional:"" help:"By default, all that has not been refunded or returned yet."`
	Reason  string  `required:"" placeholder:"CODE" help:"An ISO 20022 code, such as AC06 (blocked account), AM05 (duplicate), FOCR (the payer's bank asked) or FRAD (fraud)."`
	Memo    string  `type:"text" placeholder:"M" help:"The return's memo, in place of the payment's."`
	sequelFlags
	timeoutFlag
}

func (*returnCommand) Help() string {
	return `The payee's bank or an operator pays a credit back to its payer, even from a frozen account. A bank can't if an operator froze it. Returns and refunds together can't pass their payment.

Example:

	meridian return earth-1-21001 --reason AC06 --key return-1041 --token-file bank.token`
}

func (c *returnCommand) Run(ctx context.Context, env *Env) error {
	if _, err := entry.ParseReturnReason(c.Reason); err != nil {
		return usagef("--reason: %w", err)
	}
	amount, err := optionalAmount(c.Amount)
	if err = cmp.Or(err, checkText("--memo", c.Memo)); err != nil {
		return err
	}
	r, err := c.send(ctx, env, func() (*client.Client, error) { return env.recipientOf(ctx, c.Payment) }, func(home *client.Client, key string) (*api.Answer, error) {
		return home.ReturnPayment(ctx, &api.ReturnPaymentRequest{Key: key, Id: c.Payment, Reason: c.Reason, AmountMinor: amount, Memo: c.Memo, AllowDuplicate: c.AllowDuplicate})
	})
	if err != nil {
		return err
	}
	return r.report(env, "returned "+c.Payment+r.paid())
}
