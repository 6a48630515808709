package cli

import (
	"cmp"
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

type refundCommand struct {
	Payment string  `arg:"" help:"The payment's id, such as earth-1-21001."`
	Amount  *string `arg:"" optional:"" help:"By default, all that has not been refunded yet."`
	Memo    string  `type:"text" placeholder:"M" help:"The refund's memo, in place of the payment's."`
	detailsFlags
	sequelFlags
	timeoutFlag
}

func (*refundCommand) Help() string {
	return `The payment's payee pays it back, once it can spend that payment. All its refunds together can't pass it.

Examples:

	meridian refund earth-1-21001 15.00 --key return-1041
	meridian refund earth-1-21001 --token-file shop.token`
}

func (c *refundCommand) Run(ctx context.Context, env *Env) error {
	amount, err := optionalAmount(c.Amount)
	if err = cmp.Or(err, checkText("--memo", c.Memo), c.checkDetails()); err != nil {
		return err
	}
	r, err := c.send(ctx, env, func() (*client.Client, error) { return env.recipientOf(ctx, c.Payment) }, func(home *client.Client, key string) (*api.Answer, error) {
		return home.Refund(ctx, &api.RefundRequest{
			Key: key, Id: c.Payment, AmountMinor: amount, Memo: c.Memo, AllowDuplicate: c.AllowDuplicate,
			Uetr: c.UETR, EndToEndId: c.EndToEndID, Remittance: c.Remittance,
		})
	})
	if err != nil {
		return err
	}
	return r.report(env, "refunded "+c.Payment+r.paid())
}

// recipientOf gives the home of the account that an entry is addressed to. It has to look the entry up, since
// an id names only the outpost that made it. With a token it asks only that token's outpost.
func (env *Env) recipientOf(ctx context.Context, id string) (*client.Client, error) {
	asked, err := env.makerOf(ctx, id)
	if err != nil {
		return nil, err
	}
	found, err := asked.GetPayment(ctx, &api.GetPaymentRequest{Id: id, Unreleased: true})
	if err != nil || found.Entry.To == "" {
		return asked, err
	}
	home, _, err := env.ask(ctx, "", homeName(found.Entry.To))
	return home, err
}
