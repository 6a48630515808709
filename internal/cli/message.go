package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/service/clearing"
)

type messageCommand struct {
	File string `arg:"" help:"A pacs.008 or a pacs.004. - is standard input."`
	At   string `placeholder:"OUTPOST" help:"The home of the accounts that a pacs.004 returns from. A token names its own."`
	duplicateFlag
	timeoutFlag
}

func (*messageCommand) Help() string {
	return `Makes the payments of a pacs.008, or the returns of a pacs.004, and prints a pacs.002. Nothing is sent if the file has a mistake. Each transaction is known by its own id, so the same file can be sent again, with this command or over the API. It exits with 1 if any transaction is rejected, and with 3 if any is not settled.

Examples:

	meridian message payments.xml --token-file bank.token > status.xml
	meridian message returns.xml --at mars > status.xml`
}

type messageReport struct {
	Status       string               `json:"status"`
	Transactions []messageTransaction `json:"transactions"`
}

type messageTransaction struct {
	TransactionID string `json:"transaction_id,omitempty"`
	UETR          string `json:"uetr,omitempty"`
	Status        string `json:"status"`
	Code          string `json:"code,omitempty"`
	ID            string `json:"id,omitempty"`
	Replayed      bool   `json:"replayed,omitempty"`
	Reason        string `json:"reason,omitempty"`
	Message       string `json:"message,omitempty"`
}

func (c *messageCommand) Run(ctx context.Context, env *Env) error {
	const again = "Run the same command again; nothing is done twice"
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	read, err := readSheet(ctx, env, c.File, func(source io.Reader) ([]*clearing.Message, []string, error) {
		m, err := clearing.Read(source, n, math.MaxInt)
		return []*clearing.Message{m}, nil, err
	})
	if err != nil {
		return rejectSheet(env, c.File, again, err)
	}
	there, err := c.outpost(ctx, env, read[0])
	if err != nil {
		return err
	}
	if err := there.Check(read[0]); err != nil {
		return rejectSheet(env, c.File, again, err)
	}
	report, err := there.Settle(ctx, read[0])
	if err != nil && (len(report.Statuses) > 0 || client.Unsettled(err)) {
		return &exitError{exitUnsettled, fmt.Errorf("%w\n%s", err, again)}
	} else if err != nil {
		return err
	}
	if err := printMessageReport(env, report); err != nil {
		return &exitError{exitUnsettled, fmt.Errorf("%w\n%s", err, again)}
	}
	switch all, pending, rejected := len(report.Statuses), report.Count(iso20022.Pending), report.Count(iso20022.Rejected); {
	case slices.ContainsFunc(report.Statuses, func(s iso20022.Status) bool { return s.Answer.Reason == api.ReasonPossibleDuplicate }):
		return &exitError{exitUnsettled, fmt.Errorf("%d of %d transactions are pending, and some look like entries that lost their keys in a restore.\n"+
			"Compare those with your records. Send only the ones that were not made, in a message of their own, with --allow-duplicate", pending, all)}
	case pending > 0:
		return &exitError{exitUnsettled, fmt.Errorf("%d of %d transactions are pending. The report says why. Keep their ids when you send them again", pending, all)}
	case rejected > 0:
		return fmt.Errorf("%d of %d transactions are rejected, and the report says why", rejected, all)
	}
	return nil
}

func (c *messageCommand) outpost(ctx context.Context, env *Env, m *clearing.Message) (*clearing.Outpost, error) {
	usable, err := env.usable(ctx)
	if err != nil {
		return nil, err
	}
	if c.At == "" && m.Returns() && len(usable) > 1 {
		return nil, usagef("say with --at where the returned payments were paid to")
	}
	home, name, err := env.ask(ctx, c.At, m.PayersHome)
	if err != nil {
		return nil, err
	}
	status, err := home.GetStatus(ctx, &api.GetStatusRequest{})
	return &clearing.Outpost{Calls: home, Name: name, Now: status.GetClock().AsTime(), AllowDuplicate: c.AllowDuplicate, Status: status, Explain: func(err error) (reason, message string) {
		if failed, ok := errors.AsType[*client.Error](err); ok {
			return failed.Reason, failed.Message
		}
		return "", ""
	}}, err
}

func printMessageReport(env *Env, report *iso20022.Report) error {
	out := messageReport{Status: report.Status()}
	for _, s := range report.Statuses {
		a := s.Answer
		out.Transactions = append(out.Transactions, messageTransaction{s.TransactionID, s.UETR, s.Status, s.Code(), a.Id, a.Replayed, a.Reason, a.Message})
	}
	return env.Print(out, func(w io.Writer) { _ = report.Write(w) }) // the output keeps its error
}
