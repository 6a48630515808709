package cli

import (
	"encoding/base64"
	"strings"
	"testing"
)

func TestAnApproverReadsAMessageAsText(t *testing.T) {
	var shown strings.Builder
	(&approvalReport{Request: rawJSON(`{"document":"` + base64.StdEncoding.EncodeToString([]byte("<Amt>9.00</Amt>\x1b[2K")) + `"}`)}).write(&shown)
	if !strings.Contains(shown.String(), `<Amt>9.00</Amt>\u001b[2K`) {
		t.Error(shown.String())
	}
}
