package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

type cancelReport struct {
	Outcome       string    `json:"outcome"`
	ID            string    `json:"id"`
	Message       string    `json:"message"`
	Payer         string    `json:"payer"`
	Key           string    `json:"key"`
	KeysLostUntil time.Time `json:"keys_lost_until,omitzero"`
	Vault         string    `json:"vault,omitempty"`
	FinalPosition uint64    `json:"final_position"`
}

// cancel succeeds only if the key is cancelled, so that a till's script can take cash on that alone.
// It gives exitFailed only if the key had paid, since a till hands the goods over on that.
func (c *paymentCommand) cancel(ctx context.Context, env *Env) error {
	if c.Payer == "" || c.Key == "" || c.At != "" || c.Wait != "" {
		return usagef("payment cancel takes --payer and --key, and neither --at nor --wait")
	}
	var answer *api.CancelPaymentResponse
	home, err := env.home(ctx, c.Payer)
	if err == nil {
		answer, err = home.CancelPayment(ctx, &api.CancelPaymentRequest{Payer: c.Payer, Key: c.Key})
	}
	if client.Unsettled(err) {
		answer = &api.CancelPaymentResponse{Outcome: api.OutcomeUnavailable, Message: fmt.Sprintf("%v. The key may still pay, so run this again until it is answered", err)}
	} else if exit, own := errors.AsType[*exitError](err); own && exit.code == exitUsage || badValue(client.Reason(err)) {
		return err
	} else if err != nil {
		return &exitError{exitUnsettled, fmt.Errorf("%w\nIt is not known whether the key has paid, or still will", err)}
	}
	r := &cancelReport{answer.Outcome, answer.Id, answer.Message, c.Payer, c.Key, optionalTime(answer.KeysLostUntil), answer.Vault, answer.FinalPosition}
	err = env.Print(r, func(w io.Writer) {
		if r.Outcome == api.OutcomeCancelled {
			fmt.Fprintf(w, "Cancelled: %s.\n", r.Message)
		}
	})
	switch failure := errors.New(r.Outcome + ": " + r.Message); r.Outcome {
	case api.OutcomeCancelled:
		if err != nil {
			return &exitError{exitUnsettled, err}
		}
		return nil
	case api.OutcomeAccepted:
		return failure
	default:
		return &exitError{exitUnsettled, failure}
	}
}
