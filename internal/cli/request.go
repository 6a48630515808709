package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
)

type requestCommand struct {
	Send    requestSendCommand    `cmd:"" help:"Ask another account for money."`
	Pay     requestPayCommand     `cmd:"" help:"Pay a request in full."`
	Decline requestDeclineCommand `cmd:"" help:"Say that a request will not be paid."`
	List    requestListCommand    `cmd:"" help:"List an account's open requests, sent and received."`
	timeoutFlag
}

func (*requestCommand) Help() string {
	return `A request to pay moves no money by itself. Its payer pays or declines it once, before it expires. "meridian payment ID" shows both sides what has become of it.

Examples:

	meridian request send earth-1:7 mars:42 850.00 --expires 10d --remittance "Rent, March" --key rent-42-march
	meridian request pay earth-1-21001 --key rent-march`
}

type requestSendCommand struct {
	Payee     string `arg:"" help:"The account that asks, such as earth-1:7."`
	Payer     string `arg:"" help:"The account that is asked."`
	Amount    string `arg:"" help:"Such as 850.00."`
	Expires   string `default:"30d" placeholder:"D" help:"It can't be paid after this much mission time."`
	Memo      string `type:"text" placeholder:"M" help:"Up to 140 characters, which the payer sees."`
	PayerName string `placeholder:"N" help:"Refuse the request unless the payer's account has this name."`
	detailsFlags
	sequelFlags
}

func (*requestSendCommand) Help() string {
	return `Example:

	meridian request send earth-1:7 mars:42 850.00 --end-to-end-id rent-2027-03 --key rent-42-march`
}

func (c *requestSendCommand) Run(ctx context.Context, env *Env) error {
	wait, err := words.ParseDuration(c.Expires)
	if err != nil || wait <= 0 {
		return usagef("--expires must be a length of time, such as 12h or 30d")
	}
	amount, err := positiveAmount(c.Amount)
	if err = cmp.Or(err, checkText("--memo", c.Memo), checkText("--payer-name", c.PayerName), c.checkDetails()); err != nil {
		return err
	}
	r, err := c.send(ctx, env, func() (*client.Client, error) { return env.home(ctx, c.Payee) }, func(home *client.Client, key string) (*api.Answer, error) {
		return home.RequestPayment(ctx, &api.PaymentRequest{
			Key: key, Payee: c.Payee, Payer: c.Payer, AmountMinor: int64(amount), ExpiresAfter: durationpb.New(wait), Memo: c.Memo, PayerName: c.PayerName,
			AllowDuplicate: c.AllowDuplicate, Uetr: c.UETR, EndToEndId: c.EndToEndID, Remittance: c.Remittance,
		})
	})
	if err != nil {
		return err
	}
	return r.report(env, fmt.Sprintf("%s asks %s for %s", c.Payee, c.Payer, words.Amount(amount)))
}

// requestAnswer is what paying a request and declining it share.
type requestAnswer struct {
	ID   string `arg:"" help:"The request's id."`
	Memo string `type:"text" placeholder:"M" help:"Up to 140 characters for the payee. A payment has the request's memo by default."`
	sequelFlags
}

func (c *requestAnswer) answer(ctx context.Context, env *Env, call func(*client.Client, context.Context, *api.RequestAnswer) (*api.Answer, error), done func(*receipt) string) error {
	if err := checkText("--memo", c.Memo); err != nil {
		return err
	}
	r, err := c.send(ctx, env, func() (*client.Client, error) { return env.recipientOf(ctx, c.ID) }, func(home *client.Client, key string) (*api.Answer, error) {
		return call(home, ctx, &api.RequestAnswer{Key: key, Id: c.ID, Memo: c.Memo, AllowDuplicate: c.AllowDuplicate})
	})
	if err != nil {
		return err
	}
	return r.report(env, done(r))
}

type requestPayCommand struct{ requestAnswer }

func (*requestPayCommand) Help() string {
	return `The payment has the request's amount and details.

Example:

	meridian request pay earth-1-21001 --key rent-march`
}

func (c *requestPayCommand) Run(ctx context.Context, env *Env) error {
	return c.answer(ctx, env, (*client.Client).PayRequest, func(r *receipt) string { return "answered " + c.ID + r.paid() })
}

type requestDeclineCommand struct{ requestAnswer }

func (*requestDeclineCommand) Help() string {
	return `Example:

	meridian request decline earth-1-21001 --memo "I moved out in February"`
}

func (c *requestDeclineCommand) Run(ctx context.Context, env *Env) error {
	return c.answer(ctx, env, (*client.Client).DeclineRequest, func(*receipt) string { return "declined " + c.ID })
}

type requestListCommand struct {
	Account string `arg:"" help:"Such as mars:42."`
	All     bool   `help:"Also list those that are no longer open, with their outcomes."`
}

func (*requestListCommand) Help() string {
	return `The first to expire comes first.

Example:

	meridian request list mars:42`
}

type listedRequest struct {
	listedEntry
	PayeeName string `json:"payee_name"`
	State     string `json:"request_state"`
	EndedBy   string `json:"ended_by,omitempty"`
}

type requestList struct {
	Requests []listedRequest `json:"requests"`
	Count    int             `json:"count"`
}

func (c *requestListCommand) Run(ctx context.Context, env *Env) error {
	home, err := env.home(ctx, c.Account)
	if err != nil {
		return err
	}
	all, asked := []listedRequest{}, &api.ListRequestsRequest{Account: c.Account, All: c.All, Limit: 1000}
	for more := true; more; more = asked.Page != "" {
		page, err := home.ListRequests(ctx, asked)
		if err != nil {
			return err
		}
		for _, r := range page.Requests {
			all = append(all, listedRequest{listed(r.Entry), r.PayeeName, r.RequestState, r.EndedBy})
		}
		asked.Page = page.NextPage
	}
	return env.Print(requestList{all, len(all)}, func(w io.Writer) {
		if len(all) == 0 {
			fmt.Fprintf(w, "%s has no such requests at its home.\n", c.Account)
			return
		}
		table := newTable(w)
		fmt.Fprintln(table, "EXPIRES\tID\tSTATE\tAMOUNT\tPAYER\tPAYEE\tMEMO")
		for _, r := range all {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s %s\t%s\n", words.Time(r.ExpiresAt), r.ID, r.State, words.Amount(r.Requested), r.To, r.From, words.Printable(r.PayeeName), memoColumn(r.Memo, r.Details))
		}
		table.Flush()
	})
}
