package payrun

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// model is an outpost with one payer, in memory, which is quick enough for thousands of seeds.
type model struct {
	Outpost
	net                 *network.Network
	now                 time.Time
	frozen              bool
	keys                map[string]*api.LookUpKeysResponse_Result
	entries             []*api.Entry
	backups             []model // one from before each batch
	incarnation, lastID int
}

// newModel gives one whose period is about to end.
func newModel(n *network.Network) *model {
	return &model{net: n, now: time.Unix(0, 0).Add(10_000*reservationPeriod - time.Second), keys: map[string]*api.LookUpKeysResponse_Result{}}
}

// restore goes back to one of the backups, and gives the ids of the payments that are lost.
func (m *model) restore(random *rand.Rand) (lost []string) {
	if m.incarnation++; len(m.backups) == 0 {
		return nil
	}
	i := random.IntN(len(m.backups))
	for _, e := range m.entries[len(m.backups[i].entries):] {
		lost = append(lost, e.Id)
	}
	m.keys, m.entries, m.backups = m.backups[i].keys, m.backups[i].entries, m.backups[:i]
	return lost
}

func (m *model) GetStatus(context.Context, *api.GetStatusRequest) (*api.Status, error) {
	return &api.Status{Clock: timestamppb.New(m.now), Incarnation: fmt.Sprint(m.incarnation)}, nil
}

func (m *model) FindPayments(context.Context, *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	return &api.FoundPayments{Entries: slices.Clone(m.entries)}, nil
}

func (m *model) LookUpKeys(_ context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	response := &api.LookUpKeysResponse{}
	for _, key := range r.Keys {
		result := m.keys[key.Key]
		if result == nil {
			result = &api.LookUpKeysResponse_Result{}
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func (m *model) fingerprint(p *api.Payment) uint64 {
	from, _ := m.net.ParseAccount(p.From)
	to, _ := m.net.ParseAccount(p.To)
	return (&ledger.Request{Kind: entry.Payment, From: from, To: to, Amount: entry.Amount(p.AmountMinor), Memo: p.Memo}).Fingerprint()
}

// judge gives the answer that a payment has, or would get.
func (m *model) judge(p *api.Payment) *api.Answer {
	switch earlier := m.keys[p.Key]; {
	case earlier != nil && earlier.Fingerprint != m.fingerprint(p):
		return &api.Answer{Outcome: api.OutcomeInvalid, Reason: api.ReasonKeyReused}
	case earlier != nil:
		return &api.Answer{Outcome: earlier.Outcome, Reason: earlier.Reason, Id: earlier.Entry.GetId(), Replayed: true}
	case m.frozen:
		return &api.Answer{Outcome: api.OutcomeRefused, Reason: api.ReasonFrozen}
	case p.To == m.net.FormatAccount(entry.NewAccount(0, 999)):
		return &api.Answer{Outcome: api.OutcomeRefused, Reason: api.ReasonUnknownPayee}
	case p.AmountMinor > 1:
		return &api.Answer{Outcome: api.OutcomeRefused, Reason: api.ReasonInsufficientFunds}
	}
	return &api.Answer{Outcome: api.OutcomeAccepted}
}

func (m *model) PayBatch(_ context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if r.NotAfter != nil && m.now.After(r.NotAfter.AsTime()) || r.Incarnation != "" && r.Incarnation != fmt.Sprint(m.incarnation) {
		return nil, &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonTooLate}
	}
	m.backups = append(m.backups, model{keys: maps.Clone(m.keys), entries: slices.Clone(m.entries)})
	response := &api.PayBatchResponse{}
	for _, p := range r.Payments {
		response.Answers = append(response.Answers, m.judge(p))
	}
	if r.Atomic && m.turnsDown(r.Key, response.Answers) {
		return response, nil
	}
	for i, p := range r.Payments {
		if a := response.Answers[i]; m.keys[p.Key] == nil {
			m.keys[p.Key] = &api.LookUpKeysResponse_Result{Outcome: a.Outcome, Reason: a.Reason, Fingerprint: m.fingerprint(p)}
			if a.Outcome == api.OutcomeAccepted {
				m.lastID++
				a.Id = fmt.Sprint(m.lastID)
				m.keys[p.Key].Entry = &api.Entry{Id: a.Id, From: p.From, To: p.To, AmountMinor: p.AmountMinor, Memo: p.Memo, AcceptedAt: timestamppb.New(m.now)}
				m.entries = append(m.entries, m.keys[p.Key].Entry)
			}
		}
	}
	return response, nil
}

// turnsDown reports whether an atomic batch is refused or invalid, and then gives its rows their answers. Their keys stay unused.
func (m *model) turnsDown(key string, answers []*api.Answer) bool {
	has := func(outcome string) bool {
		return slices.ContainsFunc(answers, func(a *api.Answer) bool { return a.Outcome == outcome })
	}
	outcome, reason, replayed := api.OutcomeRefused, reasonBatchRefused, m.keys[key] != nil
	switch {
	case replayed:
	case has(api.OutcomeInvalid):
		outcome, reason = api.OutcomeInvalid, reasonInvalidBatch
	case has(api.OutcomeRefused):
		m.keys[key] = &api.LookUpKeysResponse_Result{Outcome: outcome, Reason: api.ReasonFrozen}
	default:
		return false
	}
	for i, a := range answers {
		if replayed || !a.Replayed && a.Outcome != outcome {
			answers[i] = &api.Answer{Outcome: outcome, Reason: reason, Replayed: replayed}
		}
	}
	if replayed {
		answers[0].Reason = api.ReasonFrozen
	}
	return true
}
