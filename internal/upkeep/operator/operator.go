// Package operator is the person who has ordered some upkeep: how to ask them, and how to say that the next step is theirs.
package operator

import (
	"context"
	"fmt"
)

// Person is told and asked while the work goes on. Results are returned, and never told.
type Person interface {
	// Notef tells them something that needs no answer.
	Notef(format string, args ...any)
	// Confirm fails unless they agree. It also fails once ctx has ended, since the checks that led to the question may have been cut short.
	Confirm(ctx context.Context, question string) error
}

// Agreed is a person who has agreed already, and so is not asked again.
type Agreed struct{ Person }

// Confirm implements Person.
func (Agreed) Confirm(ctx context.Context, _ string) error { return ctx.Err() }

// Error is a failure that is no refusal: either the order was wrong as written, or it could not be finished yet.
type Error struct {
	// Unsettled says that the same order may succeed later.
	Unsettled bool
	Err       error
}

func (e *Error) Error() string { return e.Err.Error() }
func (e *Error) Unwrap() error { return e.Err }

// Usagef is an error in how an order was written.
func Usagef(format string, args ...any) error { return &Error{Err: fmt.Errorf(format, args...)} }

// Unsettledf says that an outpost was unavailable, or that the outcome is unknown.
func Unsettledf(format string, args ...any) error {
	return &Error{Unsettled: true, Err: fmt.Errorf(format, args...)}
}
