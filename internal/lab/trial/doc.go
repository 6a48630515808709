// Package trial tests the promises of docs/promises.md on real processes, from outside.
//
// It drives a network through the public API alone, writes down what it asked
// and what it was told, and then holds that record against the final history.
// Its verdict uses neither the ledger's code nor package check, so that a
// mistake which those share still shows. It is all tests, behind the tag "long".
//
// A seed chooses the faults, and timing differs from run to run. A trial checks every answer against the final
// history, and every replica's whole history against the others'. For 12 accounts at each outpost it also checks that
// each balance, refusal, statement and feed was true at some moment of its call.
//
// It can also load an emulated network on other machines, while you make the faults:
//
//	go test -c -tags long -o trial.test ./internal/lab/trial
//	./trial.test -test.run RunningNetwork -test.v -dir ADMIN -rate 24000 -duration 5m -patience 5m
//
// It must be the network's only writer, and it empties some accounts. Every outpost must be up at the start, and
// every fault undone within -patience of the load's end.
package trial
