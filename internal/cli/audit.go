package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/export"
)

type auditCommand struct {
	atFlag
	After  uint64 `placeholder:"N" help:"Begin after the record that has this number."`
	Since  string `placeholder:"TIME" help:"Start at this time, which is UTC unless it has an offset."`
	Until  string `placeholder:"TIME" help:"End just before this time. A date means its first moment."`
	Format string `enum:",csv,jsonl" default:"" placeholder:"csv|jsonl" help:"csv (the default) is safe to open in a spreadsheet. jsonl is lossless."`
	timeoutFlag
}

func (*auditCommand) Help() string {
	return `Prints every change that an operator, a bank or an upkeep token has made at an outpost, oldest first, with its token, label, person, approver and time. A bank's ordinary payments are only in the history. It needs an auditor's or operator's token.

Examples:

	meridian audit --at mars --since 2027-03-01 --until 2027-04-01 > march.csv
	meridian audit --at mars --after 5120 --format jsonl`
}

type auditRecord struct {
	Number     uint64      `json:"number"`
	At         time.Time   `json:"at"`
	Event      string      `json:"event"`
	Call       string      `json:"call,omitempty"`
	Role       string      `json:"role,omitempty"`
	Actor      actorReport `json:"actor,omitzero"`
	Approval   string      `json:"approval,omitempty"`
	Approver   actorReport `json:"approver,omitzero"`
	Subject    string      `json:"subject,omitempty"`
	FirstEntry string      `json:"first_entry,omitempty"`
	LastEntry  string      `json:"last_entry,omitempty"`
	Accepted   uint32      `json:"accepted_rows,omitempty"`
	Refused    uint32      `json:"refused_rows,omitempty"`
	Request    rawJSON     `json:"request,omitempty"`
	Omitted    string      `json:"omitted,omitempty"`
}

const auditHeader = "number,at,event,call,role,token,label,person,approval,approver_token,approver_label,approver,subject,first_entry,last_entry,accepted_rows,refused_rows,request,omitted\n"

func appendAuditRecord(dst []byte, r *api.AuditRecord, format export.Format) ([]byte, error) {
	actor, approver := newActorReport(r.Actor), newActorReport(r.Approver)
	if format == export.JSONLines || format == export.JSONList {
		text, err := json.Marshal(auditRecord{
			r.Number, r.At.AsTime(), r.Event, r.Call, r.Role, actor, r.Approval, approver, r.Subject, r.FirstEntry, r.LastEntry, r.AcceptedRows, r.RefusedRows, rawJSON(r.Request), r.Omitted,
		})
		if format == export.JSONList {
			return append(append(dst, ','), words.Printable(string(text))...), err
		}
		return append(append(dst, words.Printable(string(text))...), '\n'), err
	}
	dst = strconv.AppendUint(dst, r.Number, 10)
	for _, cell := range []string{
		r.At.AsTime().Format(time.RFC3339Nano), r.Event, r.Call, r.Role, actor.Token, actor.Label, actor.Person, r.Approval, approver.Token, approver.Label, approver.Person,
		r.Subject, r.FirstEntry, r.LastEntry, fmt.Sprint(r.AcceptedRows), fmt.Sprint(r.RefusedRows), r.Request, r.Omitted,
	} {
		if format == export.ScreenCSV {
			cell = words.Printable(cell)
		}
		dst = export.AppendCell(append(dst, ','), cell)
	}
	return append(dst, '\n'), nil
}

func optionalTimeFlag(flag, text string) (*timestamppb.Timestamp, error) {
	if text == "" {
		return nil, nil
	}
	t, err := words.ParseTime(text)
	if err != nil {
		return nil, usagef("%s: %w", flag, err)
	}
	return timestamppb.New(t), nil
}

func (c *auditCommand) Run(ctx context.Context, env *Env) (err error) {
	request := &api.AuditTrailRequest{After: c.After, Limit: api.MaxPage}
	if request.Since, err = optionalTimeFlag("--since", c.Since); err != nil {
		return err
	}
	if request.Until, err = optionalTimeFlag("--until", c.Until); err != nil {
		return err
	}
	if request.Since != nil && request.Until != nil && !request.Since.AsTime().Before(request.Until.AsTime()) {
		return usagef("the period is empty: --until must come after --since")
	}
	outpost, at, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	out := env.newListing(export.Encoder{}, c.Format, false)
	out.name, out.header = "records", auditHeader
	summary := struct {
		At   string `json:"at"`
		Last uint64 `json:"last_number"`
	}{at, c.After}
	var rows []byte
	for more := true; more && err == nil; request.After = summary.Last {
		var page *api.AuditTrail
		page, err = outpost.GetAuditTrail(ctx, request)
		rows, more = rows[:0], page.GetMore()
		for _, r := range page.GetRecords() {
			if rows, err = appendAuditRecord(rows, r, out.encoder.Format); err != nil {
				return out.end(summary, err)
			}
			summary.Last = r.Number
		}
		if err == nil {
			_, err = out.Write(rows)
		} else if out.begun {
			err = fmt.Errorf("the export is incomplete; get the rest with --after %d: %w", summary.Last, err)
		}
	}
	return out.end(summary, err)
}
