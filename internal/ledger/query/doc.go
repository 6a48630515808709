// Package query answers reads: balances, payments, statements, searches, feeds and the history.
// Reads are safe beside the apply loop, and change nothing. The caller must first make sure that
// the ledger has applied all that was committed (R8).
package query
