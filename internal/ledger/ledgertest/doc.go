// Package ledgertest runs ledgers on a simulated runtime, with no Raft group and no links, for the tests of
// the ledger's packages. Tests import it with a dot, so that they read as scripts.
package ledgertest
