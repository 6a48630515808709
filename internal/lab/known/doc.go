// Package known runs the tests of the bugs that are still open. The README lists them under "Known issues".
//
// Each is a Python script in testdata, which starts a network of its own and is expected to fail.
// It exits with 1 while its bug shows, 0 once the promise holds, and 2 if it could not set its case up.
// The scripts need Linux, root and the programs that .ci/run installs:
//
//	go test -tags long ./internal/lab/known -run TestKnownIssues
//
// A fix deletes its bug's script and line, and brings a test in Go.
package known
