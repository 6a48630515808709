//go:build long

package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// A feed and a statement each move from replica to replica, a row at a time, while their outpost is upgraded.
func TestUpgradeKeepsCursorsGood(t *testing.T) {
	u := newUpgrade(t, labtest.SecondRelease(t))
	var paid []string
	for _, key := range strings.Fields("a b c d e f g h i") {
		paid = append(paid, u.pay("mars:1 earth:1 1.00 --wait final --key "+key))
	}
	feed := &api.AccountFeedRequest{Account: "earth:1", Since: api.AtPosition(4), Limit: 1}
	statement := &api.GetStatementRequest{Account: "earth:1", Limit: 1}
	read := 0
	readAt := func(r lab.Replica) {
		c, err := u.lab().Pinned(r)
		u.check(err)
		defer c.Close()
		events, err := c.GetAccountFeed(t.Context(), feed)
		u.check(err)
		page, err := c.GetStatement(t.Context(), statement)
		u.check(err)
		if events.Entries[0].Id != paid[read] || page.Entries[0].Id != paid[len(paid)-1-read] {
			t.Fatalf("read %d, at %s, gave %v and %v", read, r.Name, events, page)
		}
		feed.Cursor, feed.Since, statement.Page, read = events.Cursor, nil, page.NextPage, read+1
	}
	readAround := func() {
		for _, r := range u.lab().ReplicasAt(mars) {
			readAt(r)
		}
	}
	readAround()
	u.restartOn(u.new, "mars/2")
	readAround()
	u.upgradeAll("mars")

	// Both are now refused once, since they could be anyone's, and go on from the cursors that the errors give.
	c, err := u.lab().Client(mars)
	u.check(err)
	defer c.Close()
	offered := func(_ any, err error) string {
		found := regexp.MustCompile(`use (\S+) in its place`).FindStringSubmatch(fmt.Sprint(err))
		if client.Reason(err) != api.ReasonMalformed || found == nil {
			t.Fatalf("a cursor with no label gave %v", err)
		}
		return found[1]
	}
	feed.Cursor, statement.Page = offered(c.GetAccountFeed(t.Context(), feed)), offered(c.GetStatement(t.Context(), statement))
	readAround()

	feed.Account = "mars:1"
	if _, err := c.GetAccountFeed(t.Context(), feed); client.Reason(err) != api.ReasonMalformed {
		t.Errorf("another account's cursor gave %v", err)
	}
}
