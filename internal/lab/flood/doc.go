// Package flood holds a real replica to its memory, and to serving others, while callers on loopback take all that they can.
// It has only tests, and those that start a replica are long ones:
//
//	go test -tags long -v ./internal/lab/flood
package flood
