// Package closing is the protocol by which outposts end a lost incarnation of a stream (R14).
package closing
