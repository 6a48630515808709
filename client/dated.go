package client

import (
	"context"
	"slices"

	"meridian.example/meridian/api"
)

// PayBatch makes many payments in one call.
func (c *Client) PayBatch(ctx context.Context, batch *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if err := c.checkDated(ctx, batch.GetPayments()...); err != nil {
		return nil, err
	}
	return c.LedgerClient.PayBatch(ctx, batch)
}

// checkDated keeps dated payments from an outpost that may have a replica which would ignore their times, and pay at once.
func (c *Client) checkDated(ctx context.Context, payments ...*api.Payment) error {
	if !slices.ContainsFunc(payments, (*api.Payment).Dated) || c.takesDated.Load() {
		return nil
	}
	status, err := c.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	if !status.DatedPayments {
		return &Error{Outcome: api.OutcomeUnavailable, Reason: api.ReasonRejected, Message: "dated payments work only once every outpost has been upgraded, and this one has heard so"}
	}
	c.takesDated.Store(true)
	return nil
}
