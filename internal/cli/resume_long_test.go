//go:build long

package cli_test

import (
	"fmt"
	"testing"
)

// Mars hears the others and is not heard, so only its history has its payments when the first audit ends.
func TestAResumedAuditNoticesThatTheLongestHistoryWasRewritten(t *testing.T) {
	o := newRunbook(t)
	pay := func(key string) {
		for i := range 3 {
			o.run(fmt.Sprint("pay mars:1 mars:1 1.00 --wait final --timeout 2m --memo ", key, " --key ", key, i), 0, "")
		}
	}
	pay("early")
	o.run("backup create monday --replica mars/leader", 0, "")
	o.run("fault blackout mars>earth", 0, "")
	pay("audited")
	o.run("verify --resume progress", 0, "")

	o.loseDisks("mars/1", "mars/2", "mars/3")
	o.run("backup restore monday --replica mars/1 --yes --discard vault", 0, "")
	o.run("fault restore mars>earth", 0, "")
	o.run("fault restart mars", 0, "")
	pay("other")
	o.run("verify --resume progress", 1, "the last audit")
}
