package cli_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

// Certificates outlast the token once all of an outpost's replicas have been replaced.
func TestStatusWarnsBeforeTheAdminFoldersTokenExpires(t *testing.T) {
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	l, err := lab.Attach(o.path(".meridian"))
	o.check(err)
	claims := folder.OperatorClaims(1, 0)
	claims.Expires = time.Now().Add(10 * 24 * time.Hour).Truncate(time.Second)
	o.check(l.Admin.ReplaceToken(claims))
	warning := "the admin folder's token expires on " + claims.Expires.UTC().Format(time.DateOnly)
	if out := o.run("status", 0, warning); strings.Count(string(out), "token expires") != 1 {
		t.Errorf("only one outpost's token is about to expire:\n%s", out)
	}
	o.run("certs renew", 0, "")
	if out := o.run("status", 0, ""); strings.Contains(string(out), "token expires") {
		t.Errorf("the alarm outlasts a renewal:\n%s", out)
	}
}
