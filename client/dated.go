package client

import (
	"context"

	"meridian.example/meridian/api"
)

// PayBatch makes many payments in one call, which is PayDatedBatch if any has a release time.
func (c *Client) PayBatch(ctx context.Context, batch *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if batch.Dated() {
		return c.PayDatedBatch(ctx, batch)
	}
	return c.LedgerClient.PayBatch(ctx, batch)
}
