package service_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
)

// The last release has Pay and PayBatch, and ignores the fields that it doesn't know. So no
// dated request that works here may be one that it takes, and this release must not ignore the next one's fields.
func TestNoRequestWorksThatAnotherReleaseWouldPayDifferently(t *testing.T) {
	batchOf := func(p *api.Payment) *api.PayBatchRequest {
		return &api.PayBatchRequest{Payments: []*api.Payment{payment("plain"), p}}
	}
	datedBatchOf := func(p *api.DatedPayment) *api.PayDatedBatchRequest {
		return &api.PayDatedBatchRequest{Payments: []*api.DatedPayment{{Payment: payment("plain")}, p}}
	}
	hour, later := durationpb.New(time.Hour), payment("later")
	dated := &api.DatedPayment{Payment: payment("dated"), ReleaseAfter: hour}
	laterBatch := datedBatchOf(dated)
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	later.ProtoReflect().SetUnknown(unknown)
	laterBatch.ProtoReflect().SetUnknown(unknown)

	script := &rig.Script{}
	n := rig.Start(t, rig.Options{Node: script.Node})
	for _, c := range []struct {
		procedure string
		request   proto.Message
		want      int
	}{
		{apiconnect.LedgerPayProcedure, dated, http.StatusBadRequest},
		{apiconnect.LedgerPayDatedProcedure, &api.DatedPayment{Payment: payment("undated")}, http.StatusBadRequest},
		{apiconnect.LedgerPayDatedProcedure, &api.DatedPayment{ReleaseAfter: hour}, http.StatusBadRequest},
		{apiconnect.LedgerPayDatedProcedure, &api.DatedPayment{Payment: later, ReleaseAfter: hour}, http.StatusBadRequest},
		{apiconnect.LedgerPayDatedProcedure, dated, http.StatusOK},
		{apiconnect.LedgerPayDatedBatchProcedure, datedBatchOf(dated), http.StatusOK},
		{apiconnect.LedgerPayProcedure, later, http.StatusBadRequest},
		{apiconnect.LedgerPayBatchProcedure, batchOf(later), http.StatusBadRequest},
		{apiconnect.LedgerPayDatedBatchProcedure, laterBatch, http.StatusBadRequest},
	} {
		for slot := range network.Slot(2) {
			body, before := bytes.NewReader(rig.Must(proto.Marshal(c.request))(t)), script.Accepted()
			r := rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodPost, "http://"+n.Address(0, slot)+c.procedure, body))(t)
			r.Header.Set("Content-Type", "application/proto")
			r.Header.Set("Authorization", "Bearer "+holderToken(n, 1))
			response, err := http.DefaultClient.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
			if paid := script.Accepted() > before; response.StatusCode != c.want || paid != (c.want == http.StatusOK) {
				t.Errorf("%s of %v at replica %d gave %s, and paid: %t", c.procedure, c.request, slot, response.Status, paid)
			}
		}
	}
}
