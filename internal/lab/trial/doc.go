// Package trial tests the promises of docs/promises.md on real processes, from outside.
//
// It drives a network through the public API alone, writes down what it asked
// and what it was told, and then holds that record against the final history.
// Its verdict uses neither the ledger's code nor package check, so that a
// mistake which those share still shows. It is all tests, behind the tag "long".
//
// While it runs, it must be the network's only writer.
package trial
