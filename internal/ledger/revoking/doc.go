// Package revoking issues and revokes tokens, and decides which of them outlast a restore.
// Package tokens is the table that it changes.
package revoking
