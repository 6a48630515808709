package service_test

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// pagesFull is a node at which every token that reads has used up its share of pages.
type pagesFull struct{ service.Node }

func (n pagesFull) Read(ctx context.Context) (*ledger.Ledger, error) {
	service.FillPages(ctx)
	return n.Node.Read(ctx)
}

func (n pagesFull) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	if service.IsCall(ctx) {
		service.FillPages(ctx)
	}
	return n.Node.Inspect(ctx)
}

// A new call fails here until it is charged like the others, or is listed as needing no charge.
func TestEveryCallGoesThroughTheGate(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return pagesFull{rig.Real(t, r)} }})
	const account = `{"account":"earth-1:1"}`
	small := map[protoreflect.Name]bool{"GetStatus": true, "Locate": true, "ListConjunctions": true, "GetCredit": true, "GetRoster": true, "PreviewContacts": true} // the last is charged by its request
	bodies := map[protoreflect.Name]string{
		"GetPayment":    `{"id":"earth-1-1"}`,
		"GetReceipt":    `{"id":"earth-1-1"}`,
		"FindPayments":  `{"outpost":"earth-1","within":"60s"}`,
		"FindReference": `{"account":"earth-1:1","text":"inv-1"}`,
		"GetBalance":    `{"account":"earth-1:1","as_of":{"position":"1"}}`,
		"GetStatement":  account, "ListHolds": account, "ListRequests": account, "GetAccountFeed": account, "FollowAccount": account,
	}
	c, methods, reads := grpcClient(t, n.Address(0, 0)), api.File_meridian_v1_ledger_proto.Services().Get(0).Methods(), 0
	for i := range methods.Len() {
		method, secret := methods.Get(i), n.Mint(token.Claims{Role: token.Operator})
		path := "/meridian.v1.Ledger/" + string(method.Name()) + "?encoding=json&message={}"
		if status, body := request(t, n, http.MethodGet, path, secret, nil); status != http.StatusBadRequest || !strings.Contains(body, "POST") {
			t.Errorf("%s, with its request in the URL, got %d %.100s", method.Name(), status, body)
		}
		level := method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel()
		if level == descriptorpb.MethodOptions_NO_SIDE_EFFECTS {
			t.Errorf("the schema tells Connect's clients that %s takes a GET; mark it IDEMPOTENT", method.Name())
		}
		writes := level == descriptorpb.MethodOptions_IDEMPOTENCY_UNKNOWN
		if writes && !method.IsStreamingServer() || small[method.Name()] {
			continue
		}
		body, listed := bodies[method.Name()]
		if reads++; !listed {
			body = "{}"
		}
		equal(t, string(method.Name())+" with no room", try(t, c, method, secret, body), api.ReasonOverloaded)
	}
	equal(t, "some reads were tried", reads > len(bodies), true)
}

// longAnswers is a node at which a batch's token has no room for pages from when the batch is settled.
type longAnswers struct {
	service.Node
	empty chan func()
}

func (n longAnswers) Submit(ctx context.Context, batch *ledger.Batch) (ledger.Receipt, error) {
	receipt, err := n.Node.Submit(ctx, batch)
	if err == nil && receipt.Answers[0].Reason == ledger.KeyReused {
		n.empty <- service.FillPages(ctx)
	}
	return receipt, err
}

func TestLongAnswersToABatchWaitForRoom(t *testing.T) {
	t.Parallel()
	empty := make(chan func(), 1)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return longAnswers{rig.Real(t, r), empty} }})
	c, other := n.Client(0, 0, client.Config{}), n.Client(0, 0, client.Config{})
	rig.Must(c.PayBatch(rig.Context(t), batchFrom("earth-1:1", "k", 100, 1)))(t)
	answered := make(chan string, 1)
	go func() {
		response, err := c.PayBatch(rig.Context(t), batchFrom("earth-1:1", "k", 100, 2))
		if err != nil {
			answered <- err.Error()
		} else {
			answered <- response.Answers[99].Reason
		}
	}()
	makeRoom := <-empty
	rig.Must(other.PayBatch(rig.Context(t), batchFrom("earth-1:2", "k", 1000, 1)))(t)
	equal(t, "answers that were built with no room", len(answered), 0)
	makeRoom()
	equal(t, "the answer", <-answered, api.ReasonKeyReused)
}

func TestWhatAnOperatorsTokenDoesIsLogged(t *testing.T) {
	t.Parallel()
	log := &logText{}
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real, Configure: func(c *service.Config) { c.Log = slog.New(slog.NewTextHandler(log, nil)) }})
	ctx, admin := rig.Context(t), n.Client(0, 0, client.Config{})
	issue := func(role string) (*client.Client, string) {
		issued := rig.Must(admin.IssueToken(ctx, &api.IssueTokenRequest{Role: role}))(t)
		return n.Client(0, 0, client.Config{Token: issued.Secret, NoBatching: true}), " token=" + issued.Token.Id
	}
	leaked, id := issue(api.RoleOperator)
	gateway, gatewayID := issue(api.RoleGateway)
	rig.Must(leaked.Pay(ctx, payment("a")))(t)
	rig.Must(leaked.PayBatch(ctx, batchFrom("earth-1:1", "b", 3, 1)))(t)
	rig.Must(leaked.ListTokens(ctx, &api.ListTokensRequest{}))(t)
	for _, c := range []*client.Client{leaked, gateway} {
		rig.Must(c.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-1:1"}))(t)
	}
	rig.Must(gateway.Pay(ctx, payment("c")))(t)
	for _, line := range []string{"call=Pay" + id + " rows=1 paid=earth-1-11\n", "call=PayBatch" + id + " rows=3 paid=earth-1-12..earth-1-14\n", "call=ListTokens" + id, "call=GetBalance" + id} {
		equal(t, "the log has "+line, log.has(line), true)
	}
	equal(t, "a gateway's calls are logged", log.has("call=Pay"+gatewayID) || log.has("call=GetBalance"+gatewayID), false)
}
