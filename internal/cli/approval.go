package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

type approvalCommand struct {
	List    listApprovalsCommand `cmd:"" default:"withargs" help:"Show the rule, and the requests that are open."`
	Show    showApprovalCommand  `cmd:"" help:"Show all of one request."`
	Approve approveCommand       `cmd:"" help:"Let another person's request act."`
	Decline declineCommand       `cmd:"" help:"End a request, your own too."`
	Rule    ruleCommand          `cmd:"" help:"Turn the rule on or off, which takes two people."`
	timeoutFlag
}

func (*approvalCommand) Help() string {
	return `With the rule on, an operator's command that can move money fails with approval_needed, and opens a request. Once another person has approved that, the first runs the command again with the same --key. Each needs a token that names them, from 'meridian token issue --role operator --person NAME'.

Examples:

	meridian approval list --at mars
	meridian approval approve 3f9c2a71d04be815 --token-file bob.token`
}

type atFlag struct {
	At string `placeholder:"OUTPOST" help:"The outpost to ask. With a token, it is the token's."`
}

type actorReport struct {
	Token  string `json:"token"`
	Label  string `json:"label"`
	Person string `json:"person,omitempty"`
}

func newActorReport(a *api.Actor) actorReport {
	return actorReport{a.GetToken(), a.GetLabel(), a.GetPerson()}
}

type approvalReport struct {
	ID        string      `json:"id"`
	State     string      `json:"state"`
	Call      string      `json:"call"`
	Request   rawJSON     `json:"request,omitempty"`
	Key       string      `json:"key,omitempty"`
	Asker     actorReport `json:"asker"`
	Approver  actorReport `json:"approver,omitzero"`
	AskedAt   time.Time   `json:"asked_at"`
	ExpiresAt time.Time   `json:"expires_at"`
}

// rawJSON is text that is JSON already.
type rawJSON string

func (r rawJSON) MarshalJSON() ([]byte, error) { return []byte(r), nil }

// newApprovalReport takes nil too.
func newApprovalReport(a *api.Approval) *approvalReport {
	if a == nil {
		return nil
	}
	return &approvalReport{a.Id, a.State, a.Call, rawJSON(a.Request), a.Key, newActorReport(a.Asker), newActorReport(a.Approver), optionalTime(a.AskedAt), optionalTime(a.ExpiresAt)}
}

// A quote within a string has a backslash, so no memo can match.
var minorField = regexp.MustCompile(`_minor":"(\d+)"`)

// forPeople gives a request with its amounts as people write them.
func (r rawJSON) forPeople() string {
	return words.Printable(minorField.ReplaceAllStringFunc(string(r), func(field string) string {
		minor, _ := strconv.ParseInt(minorField.FindStringSubmatch(field)[1], 10, 64) // the field is an int64
		return `":"` + words.Amount(entry.Amount(minor)) + `"`
	}))
}

func (r *approvalReport) write(w io.Writer) {
	fmt.Fprintf(w, "Request %s is %s, and expires at %s.\n%s asked for it at %s, with the token %s.\n", r.ID, r.State, words.Time(r.ExpiresAt), r.Asker.Person, words.Time(r.AskedAt), r.Asker.Token)
	if r.Approver.Person != "" {
		fmt.Fprintf(w, "%s has approved it.\n", r.Approver.Person)
	}
	fmt.Fprintln(w, r.Call, r.Request.forPeople())
	// Nobody can approve base64.
	var message struct{ Document []byte }
	if json.Unmarshal([]byte(r.Request), &message) == nil && message.Document != nil {
		fmt.Fprintf(w, "Its document is:\n%s\n", words.PrintableLines(string(message.Document)))
	}
}

type ruleReport struct {
	Outpost  string  `json:"outpost"`
	Required bool    `json:"required"`
	Seconds  float64 `json:"expires_after_s"`
}

func newRuleReport(outpost string, rule *api.FourEyes) ruleReport {
	return ruleReport{outpost, rule.GetRequired(), rule.GetExpiresAfter().AsDuration().Seconds()}
}

func (r ruleReport) write(w io.Writer) {
	if r.Required {
		fmt.Fprintf(w, "At %s an operator needs a second person to move money. A request lasts %s.\n", r.Outpost, roughSeconds(r.Seconds))
	} else {
		fmt.Fprintf(w, "At %s one operator can move money alone.\n", r.Outpost)
	}
}

type listApprovalsCommand struct{ atFlag }

func (*listApprovalsCommand) Help() string {
	return `Example:

	meridian approval list --at mars`
}

func (c *listApprovalsCommand) Run(ctx context.Context, env *Env) error {
	outpost, at, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	list, err := outpost.ListApprovals(ctx, &api.ListApprovalsRequest{})
	if err != nil {
		return err
	}
	report := struct {
		ruleReport
		Requests []*approvalReport `json:"requests"`
	}{newRuleReport(at, list.FourEyes), []*approvalReport{}}
	for _, a := range list.Approvals {
		report.Requests = append(report.Requests, newApprovalReport(a))
	}
	return env.Print(report, func(w io.Writer) {
		if report.write(w); len(report.Requests) == 0 {
			return
		}
		rows := newTable(w)
		defer rows.Flush()
		fmt.Fprintln(rows, "ID\tSTATE\tASKED BY\tEXPIRES\tREQUEST")
		for _, r := range report.Requests {
			fields := "(see `approval show`)"
			if 0 < len(r.Request) && len(r.Request) < 300 {
				fields = r.Request.forPeople()
			}
			fmt.Fprintf(rows, "%s\t%s\t%s\t%s\t%s %s\n", r.ID, r.State, r.Asker.Person, words.Time(r.ExpiresAt), r.Call, fields)
		}
	})
}

type requestArg struct {
	ID string `arg:"" help:"The request's id."`
	atFlag
}

func (a *requestArg) fetch(ctx context.Context, env *Env) (*client.Client, *approvalReport, error) {
	if a.ID == "" {
		return nil, nil, usagef("give the request's id, as `meridian approval list` shows it")
	}
	outpost, _, err := env.ask(ctx, a.At, "")
	if err != nil {
		return nil, nil, err
	}
	list, err := outpost.ListApprovals(ctx, &api.ListApprovalsRequest{Id: a.ID})
	if err != nil {
		return nil, nil, err
	}
	return outpost, newApprovalReport(list.Approvals[0]), nil
}

type showApprovalCommand struct{ requestArg }

func (*showApprovalCommand) Help() string {
	return `Example:

	meridian approval show 3f9c2a71d04be815 --at mars`
}

func (c *showApprovalCommand) Run(ctx context.Context, env *Env) error {
	_, r, err := c.fetch(ctx, env)
	if err != nil {
		return err
	}
	return env.Print(r, r.write)
}

type approveCommand struct {
	requestArg
	consent
}

func (*approveCommand) Help() string {
	return `It shows the request, and asks you to confirm. The request acts once its sender sends it again.

Example:

	meridian approval approve 3f9c2a71d04be815 --token-file bob.token`
}

func (c *approveCommand) Run(ctx context.Context, env *Env) error {
	outpost, r, err := c.fetch(ctx, env)
	if err != nil {
		return err
	}
	r.write(env.Stderr)
	if err := c.confirm(ctx, env, "Approve it?"); err != nil {
		return err
	}
	if _, err := outpost.Approve(ctx, &api.DecisionRequest{Id: r.ID}); err != nil {
		return err
	}
	return env.Print(decisionReport{r.ID, api.ApprovalApproved}, func(w io.Writer) {
		fmt.Fprintf(w, "Approved. It acts once %s sends it again, before %s.\n", r.Asker.Person, words.Time(r.ExpiresAt))
	})
}

type decisionReport struct {
	ID    string `json:"id"`
	State string `json:"state"`
}

type declineCommand struct{ requestArg }

func (*declineCommand) Help() string {
	return `It also takes back an approval, until the request has acted.

Example:

	meridian approval decline 3f9c2a71d04be815 --at mars`
}

func (c *declineCommand) Run(ctx context.Context, env *Env) error {
	outpost, r, err := c.fetch(ctx, env)
	if err == nil {
		_, err = outpost.Decline(ctx, &api.DecisionRequest{Id: r.ID})
	}
	if err != nil {
		return err
	}
	return env.Print(decisionReport{r.ID, "declined"}, func(w io.Writer) { fmt.Fprintf(w, "Declined %s.\n", r.ID) })
}

type ruleCommand struct {
	State            string    `arg:"" enum:"on,off" help:"on or off."`
	Expires          span      `default:"24h" placeholder:"24h" help:"How long a request lasts."`
	KeepTokens       []string  `placeholder:"ID" help:"The gateways' and banks' tokens that are to stay good. Each must be named here or revoked before the rule is turned on."`
	KeepHoldersUntil time.Time `placeholder:"TIME" help:"Keep the holders' tokens that were issued up to then, although an operator may have seen them. A run without this counts them, and gives the time."`
	atFlag
	keyFlag
}

func (*ruleCommand) Help() string {
	return `The first run opens a request. Run it again once another person has approved that.

Example:

	meridian approval rule on --token-file alice.token --key rule-1`
}

func (c *ruleCommand) Run(ctx context.Context, env *Env) error {
	key, err := c.givenKey()
	if err != nil {
		return err
	}
	outpost, at, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	rule, err := outpost.SetFourEyes(ctx, &api.SetFourEyesRequest{
		Required: c.State == "on", ExpiresAfter: durationpb.New(time.Duration(c.Expires)), KeepTokens: c.KeepTokens, KeepHoldersUntil: entry.WallTimestamp(c.KeepHoldersUntil), Key: key,
	})
	if err != nil {
		return err
	}
	if rule.Required != (c.State == "on") {
		env.notef("This key has had its effect before, and the rule has been changed since.")
	}
	r := newRuleReport(at, rule)
	return env.Print(r, r.write)
}

// checkSheetNeedsNoApproval stops a sheet before it opens requests that can't be used. A run's batches depend on its timing, so a second run wouldn't send the same ones.
func checkSheetNeedsNoApproval(ctx context.Context, outpost *client.Client) error {
	list, err := outpost.ListApprovals(ctx, &api.ListApprovalsRequest{})
	if !list.GetFourEyes().GetRequired() {
		return err
	}
	return &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonForbidden, Message: "an operator needs a second person here, and a sheet can't be approved as a whole; " +
		"pay it with its payer's token, or have one approved: `meridian token issue --account ACCOUNT --expires 1h`"}
}
