package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/export"
)

// terms is what an entry says of a hold, a refund or a request to pay.
type terms struct {
	RefundOf  string    `json:"refund_of,omitempty"`
	Returned  string    `json:"return_reason,omitempty"`
	Hold      string    `json:"hold,omitempty"`
	Held      int64     `json:"held_minor,string,omitempty"`
	Request   string    `json:"request,omitempty"`
	Requested int64     `json:"requested_minor,string,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

func termsOf(e *api.Entry) terms {
	return terms{e.GetRefundOf(), e.GetReturnReason(), e.GetHold(), e.GetHeldMinor(), e.GetRequest(), e.GetRequestedMinor(), optionalTime(e.GetExpiresAt())}
}

// complete fills in an accepted request's receipt from its entry, since the outpost worked some of that out. The receipt is good without it.
func (r *receipt) complete(ctx context.Context, home *client.Client) {
	if r.Outcome != api.OutcomeAccepted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	if found, err := home.GetPayment(ctx, &api.GetPaymentRequest{Id: r.ID}); err == nil {
		e := found.Entry
		r.Kind, r.From, r.To, r.Amount, r.Memo, r.terms = e.Kind, e.From, e.To, e.AmountMinor, e.Memo, termsOf(e)
		r.Details = export.DetailsOf(e)
	}
}

// paid says in words what a receipt's payment was, as far as that is known.
func (r *receipt) paid() string {
	if r.From == "" {
		return ""
	}
	return fmt.Sprintf(", and paid %s from %s to %s", words.Amount(r.Amount), r.From, r.To)
}

type holdCommand struct {
	Place   placeCommand    `cmd:"" help:"Reserve money for a payment."`
	Capture captureCommand  `cmd:"" help:"Pay some or all of a hold, and free the rest."`
	Release releaseCommand  `cmd:"" help:"Free all of a hold."`
	List    holdListCommand `cmd:"" help:"List an account's open holds."`
	timeoutFlag
}

func (*holdCommand) Help() string {
	return `A hold keeps money in its payer's account for one payment. It ends once: by a capture, a release or its expiry. The payer's token can end it, and so can the payee's if both accounts have the same home. "meridian payment ID" shows what has become of it.

Examples:

	meridian hold place mars:7 mars:42 60.00 --memo "Order 1041" --key hold-1041
	meridian hold capture mars-21001 45.00 --key capture-1041`
}

type placeCommand struct {
	From      string `arg:"" help:"The payer's account, such as mars:7."`
	To        string `arg:"" help:"The payee's account."`
	Amount    string `arg:"" help:"The most that can be captured, such as 60.00."`
	Expires   string `default:"7d" placeholder:"D" help:"Free the money after this much mission time, if the hold is still open."`
	Memo      string `type:"text" placeholder:"M" help:"Up to 140 characters, which the payee sees."`
	PayeeName string `placeholder:"N" help:"Refuse the hold unless the payee's account has this name."`
	detailsFlags
	keyFlag
	duplicateFlag
}

func (*placeCommand) Help() string {
	return `Example:

	meridian hold place mars:7 mars:42 60.00 --expires 2d --memo "Order 1041" --key hold-1041`
}

func (c *placeCommand) Run(ctx context.Context, env *Env) error {
	wait, err := words.ParseDuration(c.Expires)
	if err != nil || wait <= 0 {
		return usagef("--expires must be a length of time, such as 30m or 7d")
	}
	amount, err := positiveAmount(c.Amount)
	if err = cmp.Or(err, checkText("--memo", c.Memo), checkText("--payee-name", c.PayeeName), c.checkDetails()); err != nil {
		return err
	}
	r := &receipt{Kind: "hold", From: c.From, To: c.To, Memo: c.Memo, Details: c.sent(), terms: terms{Held: int64(amount)}}
	if err := c.setKey(env, r); err != nil {
		return err
	}
	var answer *api.Answer
	home, err := env.home(ctx, c.From)
	if err == nil {
		answer, err = home.PlaceHold(ctx, &api.PlaceHoldRequest{ExpiresAfter: durationpb.New(wait), Payment: c.addTo(&api.Payment{
			Key: r.Key, From: c.From, To: c.To, AmountMinor: r.Held, Memo: c.Memo, PayeeName: c.PayeeName, AllowDuplicate: c.AllowDuplicate,
		})})
	}
	if err := r.take(env, answer, err); err != nil {
		return err
	}
	r.complete(ctx, home)
	return r.report(env, fmt.Sprintf("%s held in %s for %s", words.Amount(amount), c.From, c.To))
}

// sequelFlags are the flags of a request that names an earlier entry.
type sequelFlags struct {
	keyFlag
	duplicateFlag
}

// send makes such a request at the outpost that locate gives.
func (f *sequelFlags) send(ctx context.Context, env *Env, locate func() (*client.Client, error), call func(_ *client.Client, key string) (*api.Answer, error)) (*receipt, error) {
	r := new(receipt)
	if err := f.setKey(env, r); err != nil {
		return nil, err
	}
	var answer *api.Answer
	home, err := locate()
	if err == nil {
		answer, err = call(home, r.Key)
	}
	if err := r.take(env, answer, err); err != nil {
		return nil, err
	}
	r.complete(ctx, home)
	return r, nil
}

// makerOf gives the outpost that made an entry, or the only one that the token is good at.
func (env *Env) makerOf(ctx context.Context, text string) (*client.Client, error) {
	n, err := env.Network(ctx)
	if err != nil {
		return nil, err
	}
	id, err := n.ParseID(text)
	if err != nil {
		return nil, usagef("%w", err)
	}
	home, _, err := env.ask(ctx, "", n.Name(id.Stream))
	return home, err
}

// optionalAmount refuses an empty text. That is most likely an unset shell variable, and must not mean all.
func optionalAmount(text *string) (*int64, error) {
	if text == nil {
		return nil, nil
	}
	amount, err := positiveAmount(*text)
	return new(int64(amount)), err
}

type captureCommand struct {
	ID     string  `arg:"" help:"The hold's id."`
	Amount *string `arg:"" optional:"" help:"All of the hold by default."`
	Memo   string  `type:"text" placeholder:"M" help:"The payment's memo, in place of the hold's."`
	detailsFlags
	sequelFlags
}

func (*captureCommand) Help() string {
	return `Prints the id of the payment, which is the one to refund. The payment has the hold's details, unless any of the three flags is given.

Example:

	meridian hold capture mars-21001 45.00 --key capture-1041`
}

func (c *captureCommand) Run(ctx context.Context, env *Env) error {
	amount, err := optionalAmount(c.Amount)
	if err = cmp.Or(err, checkText("--memo", c.Memo), c.checkDetails()); err != nil {
		return err
	}
	r, err := c.send(ctx, env, func() (*client.Client, error) { return env.makerOf(ctx, c.ID) }, func(home *client.Client, key string) (*api.Answer, error) {
		return home.CaptureHold(ctx, &api.CaptureHoldRequest{
			Key: key, Id: c.ID, AmountMinor: amount, Memo: c.Memo, AllowDuplicate: c.AllowDuplicate,
			Uetr: c.UETR, EndToEndId: c.EndToEndID, Remittance: c.Remittance,
		})
	})
	if err != nil {
		return err
	}
	return r.report(env, "captured "+c.ID+r.paid())
}

type releaseCommand struct {
	ID string `arg:"" help:"The hold's id."`
	sequelFlags
}

func (*releaseCommand) Help() string {
	return `Example:

	meridian hold release mars-21001 --key void-1041`
}

func (c *releaseCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.send(ctx, env, func() (*client.Client, error) { return env.makerOf(ctx, c.ID) }, func(home *client.Client, key string) (*api.Answer, error) {
		return home.ReleaseHold(ctx, &api.ReleaseHoldRequest{Key: key, Id: c.ID, AllowDuplicate: c.AllowDuplicate})
	})
	if err != nil {
		return err
	}
	return r.report(env, "released "+c.ID)
}
