// Package recovery is the replicated state of forks, restores and closings (R5, R14). The other packages
// ask it whether the outpost may serve, and package restoring moves it on.
package recovery
