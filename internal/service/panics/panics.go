// Package panics decides how much a panic ends, on a goroutine that serves a caller.
//
// A bug in serving ends only that call or connection, or else anyone could stop a replica. But the ledger,
// its storage and the replica panic on purpose when an invariant is broken, and then no answer can be trusted.
package panics

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
)

// keepers are the folders whose code keeps the replicated state.
var keepers = []string{"/internal/ledger", "/internal/storage", "/internal/replica"}

// Judge takes what recover gave, and must be called by the deferred function that recovered it.
// It stops the process if an invariant is broken. Otherwise it logs the panic, and the caller ends what was being served.
func Judge(failure any, log *slog.Logger) {
	if err, _ := failure.(error); errors.Is(err, http.ErrAbortHandler) {
		return
	}
	stack := debug.Stack()
	if _, accident := failure.(runtime.Error); !accident && raisedByKeeper() {
		go func() { panic(fmt.Sprintf("%v\n\n%s", failure, stack)) }() // on a goroutine of its own, where nothing can recover it
		select {}
	}
	log.Error("serving a caller panicked", "panic", failure, "stack", string(stack))
}

// raisedByKeeper reports whether the ledger's code was running when the panic began.
func raisedByKeeper() bool {
	callers := make([]uintptr, 128)
	for frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)]); ; {
		frame, more := frames.Next()
		if slices.ContainsFunc(keepers, func(folder string) bool { return strings.Contains(frame.Function, folder) }) {
			return true
		} else if !more {
			return false
		}
	}
}
