// Package streams holds the entries that an outpost has of every stream, and the final history that it has made of them.
// The apply loop changes them under the ledger's lock. The store and the finalizer run ahead of what readers see.
package streams
