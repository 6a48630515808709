package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"meridian.example/meridian/api"
)

// The command may be a repeat of one that had sent the whole sheet.
func TestAnInterruptedSheetDoesNotDenyWhatAnEarlierRunDid(t *testing.T) {
	open, issue := &openCommand{}, &issueCommand{}
	open.File, open.Balance = "-", "0"
	issue.File, issue.Role, issue.Out = "-", api.RoleHolder, "tokens.csv"
	stalled, feed := io.Pipe()
	defer feed.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	for name, run := range map[string]func(context.Context, *Env) error{"account open": open.openFile, "token issue": issue.issueFile} {
		env := &Env{Stdin: stalled, location: &api.Location{}}
		env.API = []string{"never called"}
		err := run(ctx, env)
		if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != exitUnsettled || !strings.Contains(err.Error(), "Nothing was sent this time. Run the same command again") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// Ctrl-C also ends the program that feeds a pipe, and the end of the input may arrive before the signal does.
func TestASheetThatEndsEarlyDoesNotDenyWhatAnEarlierRunDid(t *testing.T) {
	open, issue := &openCommand{}, &issueCommand{}
	open.File, open.Balance = "-", "0"
	issue.File, issue.Role, issue.Out = "-", api.RoleHolder, "tokens.csv"
	for name, run := range map[string]func(context.Context, *Env) error{"account open": open.openFile, "token issue": issue.issueFile} {
		env := &Env{Stdin: strings.NewReader(""), location: &api.Location{}}
		env.API = []string{"never called"}
		if err := run(t.Context(), env); err == nil || !strings.HasSuffix(err.Error(), "\nNothing was sent this time") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
