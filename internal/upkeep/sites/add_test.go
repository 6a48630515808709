package sites

import (
	"testing"

	"meridian.example/meridian/api"
)

func TestAnAddEndsWithAnErrorIfTheSponsorHasForgottenIt(t *testing.T) {
	restored := &api.Roster{Members: []*api.Roster_Member{{Membership: &api.Membership{State: api.MemberActive}}}}
	if _, err := (&Add{Name: "vesta"}).isJoining(restored, 1); err == nil {
		t.Error("it went on")
	}
}
