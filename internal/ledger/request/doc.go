// Package request has what clients ask of the ledger and what it answers: requests, batches and receipts.
// It checks a batch, encodes it as a command and reads it back. It has no state, so any loop may use it.
package request
