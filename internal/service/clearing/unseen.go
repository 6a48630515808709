package clearing

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/iso20022"
)

// blindSpots names the outposts from which some credits' details are awaited, or may be lost. A search can't see those credits.
type blindSpots struct {
	awaited, lost []string
	// restored says that this outpost has been, so a bank may have read the awaited details before.
	restored bool
}

// from keeps only a payer's home, unless the payer is "".
func (b blindSpots) from(payer string) blindSpots {
	home, _, _ := strings.Cut(payer, ":")
	other := func(outpost string) bool { return payer != "" && !strings.EqualFold(outpost, home) }
	b.awaited, b.lost = slices.DeleteFunc(slices.Clone(b.awaited), other), slices.DeleteFunc(slices.Clone(b.lost), other)
	return b
}

// unseen is an account's credits that lack their details. whole is false if the account has too many entries to tell.
type unseen struct {
	credits []*api.Entry
	whole   bool
}

// mostRead is how many of an account's entries one message reads, so that it ends within a call's time.
const mostRead = 10 * api.MaxPage

// returnSole makes the return of the only credit that its search has found, unless it may be of one that no search can find.
func (o *Outpost) returnSole(ctx context.Context, t *iso20022.Transaction, found *api.Entry, blind blindSpots) (*api.Answer, error) {
	doubt := func(format string, args ...any) (*api.Answer, error) {
		return invalid(ReasonMatchInDoubt, "%s has those references, but %s; %s", found.Id, fmt.Sprintf(format, args...), advice), nil
	}
	// Some details are nearly always on their way, and but for a restore no bank has read those here. So they hold up only their own payee's returns.
	switch others, read := o.unseen[found.To]; {
	case len(blind.lost) == 0 && len(blind.awaited) == 0:
	case len(blind.lost) > 0 && t.To == "":
		return doubt("some details from %s may be lost, and no OrgnlTxRef/CdtrAcct names the payee", strings.Join(blind.lost, ", "))
	case blind.restored && t.To == "":
		return doubt("this outpost was restored and awaits details from %s, and no OrgnlTxRef/CdtrAcct names the payee", strings.Join(blind.awaited, ", "))
	case !read:
		if err := o.readUnseen(ctx, found.To); err != nil {
			return nil, err
		}
		return o.returnByReference(ctx, t) // details that arrived between the search and the statement are in neither
	case !others.whole:
		return doubt("some details are missing here, and %s has too many entries to check", found.To)
	default:
		if i := slices.IndexFunc(others.credits, func(e *api.Entry) bool { return e.Id != found.Id && fits(t, e) }); i >= 0 {
			return doubt("so may %s, whose details are %s", others.credits[i].Id, others.credits[i].Details)
		}
	}
	return o.send(ctx, t, found.Id, returnKey(t, traitsOf(found)))
}

func (o *Outpost) readUnseen(ctx context.Context, account string) error {
	var u unseen
	asked := &api.GetStatementRequest{Account: account, Limit: api.MaxPage, Unreleased: true}
	for read := 0; !u.whole && read < mostRead; {
		page, err := o.GetStatement(ctx, asked)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if isCredit(e, o.Name) && e.To == account && (e.Details == api.DetailsLost || e.Details == api.DetailsPending) {
				u.credits = append(u.credits, e)
			}
		}
		read, asked.Page, u.whole = read+len(page.Entries), page.NextPage, page.NextPage == ""
	}
	o.unseen[account] = u
	return nil
}
