package cli

import (
	"errors"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

func TestARunThatIsCutOffAfterPayingIsUnsettled(t *testing.T) {
	expired := &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonTokenExpired}
	for paid := range 2 {
		exit, ok := errors.AsType[*exitError]((&runReport{New: paid, Unsettled: 1}).verdict(expired))
		if (ok && exit.code == exitUnsettled) != (paid > 0) {
			t.Errorf("with %d rows paid, got %v", paid, exit)
		}
	}
}
