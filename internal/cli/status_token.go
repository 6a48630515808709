package cli

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/status"
)

// alarmForTokens names each token of the admin folder that is about to expire, which no replica can know.
func (r *statusReport) alarmForTokens(admin *folder.Admin) {
	for home := range entry.Outpost(len(r.Outposts)) {
		tokens, _ := admin.Tokens(home) // a command that needs a damaged file says so
		for _, t := range tokens {
			if o := &r.Outposts[home]; t.Current && time.Until(t.Expires) < folder.RenewalWarning {
				detail := fmt.Sprintf("the admin folder's token expires on %s; run `meridian certs renew`", t.Expires.UTC().Format(time.DateOnly))
				o.Alarms = append(o.Alarms, alarmReport{string(status.AlarmCertificates), detail})
			}
		}
	}
}
