package cli

import (
	"context"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

func (c *statementCommand) checkFind() error {
	switch {
	case c.Find == nil:
	case strings.TrimSpace(*c.Find) == "": // most likely an unset shell variable
		return usagef("--find needs a UETR or an end-to-end id")
	case c.Follow || c.ByAccount || c.Format == formatCamt || c.Page != "" || c.Limit != nil:
		return usagef("--find lists every match, so it can't go with --follow, --by-account, --page, --limit or camt053")
	case c.Since.isPosition() || c.Until.isPosition():
		return usagef("with --find, give --since and --until as times")
	}
	return nil
}

// find is list for the entries that have a reference.
func (c *statementCommand) find(ctx context.Context, _ *Env, outpost *client.Client, out *statementWriter, summary *statementSummary) error {
	request := &api.FindReferenceRequest{
		Account: c.Account, AllAccounts: c.AllAccounts, Text: *c.Find, Since: c.bound(c.Since), Until: c.bound(c.Until), Unreleased: c.Unreleased || out.text,
	}
	for more := true; more; more = request.Page != "" {
		page, err := outpost.FindReference(ctx, request)
		if err != nil {
			return err
		}
		if request.Page == "" {
			summary.DetailsAwaited, summary.DetailsLost = page.DetailsAwaited, page.DetailsLost
		}
		if err := out.write(page.Entries); err != nil {
			return err
		}
		request.Page, summary.FinalPosition = page.NextPage, page.FinalPosition
	}
	return nil
}
