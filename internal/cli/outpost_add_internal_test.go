package cli

import (
	"testing"

	"meridian.example/meridian/api"
)

func TestAnAddEndsWithAnErrorIfTheSponsorHasForgottenIt(t *testing.T) {
	restored := &api.Roster{Members: []*api.Roster_Member{{Membership: &api.Membership{State: api.MemberActive}}}}
	if _, err := (&addOutpostCommand{Name: "vesta"}).isJoining(restored, 1); err == nil {
		t.Error("it went on")
	}
}
