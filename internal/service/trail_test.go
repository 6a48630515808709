package service_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// vouching is a replica whose vouches do what a test says.
type vouching struct {
	service.Node
	do func(context.Context) error
}

func (n vouching) Vouch(ctx context.Context, _ bool) error { return n.do(ctx) }

// startVouching serves one such replica, and gives a client with the admin folder's token.
func startVouching(t *testing.T, prepare func(*folder.Replica), do func(context.Context, *folder.Replica) error) *client.Client {
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		prepare(r)
		return vouching{rig.Real(t, r), func(ctx context.Context) error { return do(ctx, r) }}
	}})
	c := n.Client(0, 0, client.Config{Pinned: true, Token: n.Mint(token.Claims{Role: token.Operator, Direct: true})})
	trailOf(t, c) // it has a leader
	return c
}

// trailOf gives each record's call and subject.
func trailOf(t *testing.T, c *client.Client) (text string) {
	for _, r := range rig.Must(c.GetAuditTrail(rig.Context(t), &api.AuditTrailRequest{}))(t).Records {
		text += r.Call + " at " + r.Subject + "; "
	}
	return text
}

func TestAReplicaThatCrashesAsItActsRecordsThatWhenItRestarts(t *testing.T) {
	t.Parallel()
	left := make(chan map[string][]byte, 1)
	crashing := startVouching(t, func(*folder.Replica) {}, func(_ context.Context, r *folder.Replica) (err error) {
		files := map[string][]byte{}
		for _, file := range r.Unsent() {
			if files[filepath.Base(string(file))], err = os.ReadFile(string(file)); err != nil {
				return err
			}
		}
		left <- files
		return nil
	})
	rig.Must(crashing.Vouch(rig.Context(t), &api.VouchRequest{}))(t)
	files := <-left
	if len(files) != 1 {
		t.Fatalf("it had %d records on disk as it acted", len(files))
	}

	restarted := startVouching(t, func(r *folder.Replica) {
		for name, data := range files {
			if err := os.WriteFile(filepath.Join(r.Dir, name), data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}, nil)
	labtest.Await(t, "the record", func() bool { return trailOf(t, restarted) != "" })
	equal(t, "the trail", trailOf(t, restarted), "Vouch at earth-1/1, with an unknown outcome; ")
}

func TestAReplicaRecordsWhatItDidAndNotWhatItRefused(t *testing.T) {
	t.Parallel()
	var dir *folder.Replica
	outcomes := make(chan error, 2)
	outcomes <- errors.New("it has no need of that")
	outcomes <- nil
	c := startVouching(t, func(r *folder.Replica) { dir = r }, func(context.Context, *folder.Replica) error { return <-outcomes })
	_, err := c.Vouch(rig.Context(t), &api.VouchRequest{})
	wantReason(t, err, api.ReasonRejected)
	equal(t, "the records on disk after a refusal", len(dir.Unsent()), 0)
	rig.Must(c.Vouch(rig.Context(t), &api.VouchRequest{}))(t)
	labtest.Await(t, "the record to be sent", func() bool { return len(dir.Unsent()) == 0 })
	equal(t, "the trail", trailOf(t, c), "Vouch at earth-1/1; ")
}

func TestTheTrailHasEveryFieldOfASinglePayment(t *testing.T) {
	t.Parallel()
	o := newOffice(t, rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}))
	o.news()
	for i, sent := range []string{
		`{"key":"plain","from":"earth-1:1","to":"earth-1:2","amount_minor":"1"}`,
		`{"key":"0192F0C1-7B3A-7C4D-8E5F-0123456789AB","from":"earth-1:1","to":"earth-1:2","amount_minor":"2","memo":"für Zoë","payee_name":"Holder 2",` +
			`"uetr":"97ed4827-7b6f-4491-a06f-b548d5a7512d","end_to_end_id":"INV-1","remittance":"rent"}`,
		`{"key":"again","from":"earth-1:1","to":"earth-1:2","amount_minor":"3","allow_duplicate":true}`,
		`{"key":"0192f0c1-7b3a-7c4d-8e5f-0123456789ab","from":"earth-1:1","to":"earth-1:4000","amount_minor":"4"}`,
	} {
		in := new(api.Payment)
		if err := protojson.Unmarshal([]byte(sent), in); err != nil {
			t.Fatal(err)
		}
		rig.Must(o.alice.Pay(rig.Context(t), in))(t)
		records := o.news()
		equal(t, "the trail", events(records), []string{"done Pay alice", "refused Pay alice"}[i/3])
		equal(t, "its request", records[0].Request+records[0].Omitted, sent)
	}
	equal(t, "a payment's fields, each of which must be above", new(api.Payment).ProtoReflect().Descriptor().Fields().Len(), 10)
}
