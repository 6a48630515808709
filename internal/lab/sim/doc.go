// Package sim runs whole networks in one process, on one thread, with simulated clocks, links and
// disks. The replicas are the production code. One seed gives one run, and replays it.
//
// Any test can import it. Such a test makes a World, hurts its Machines while clients pay, and
// calls Finish, which heals every fault and checks every promise. import_test.go is an example.
//
// To run fresh seeds, or to look into one:
//
//	go test ./internal/lab/sim -run TestRandomFaults -first-seed 1000 -seeds 500
//	go test ./internal/lab/sim -run TestRandomFaults -first-seed 1234 -seeds 1 -narrate
package sim
