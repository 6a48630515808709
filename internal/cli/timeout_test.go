package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestEveryCommandThatCallsTheAPIHasATimeout(t *testing.T) {
	// These commands need no --timeout, as they run processes or change files. Any that asks a replica for
	// its status carries on without an answer.
	local := []string{"demo", "up", "down", "fault", "bench", "init", "node", "receiver", "emulator", "keeper", "certs", "version",
		"backup create", "backup verify", "backup restore", "outpost carry", "replica replace", "replica adopt", "vault create", "keys export", "receipt verify", "currency"}
	parser := kong.Must(&commands{}, kong.ExplicitGroups(groups), kong.NamedMapper("text", kong.MapperFunc(freeText)))
	for _, command := range parser.Model.Leaves(false) {
		has := slices.ContainsFunc(slices.Concat(command.AllFlags(false)...), func(f *kong.Flag) bool { return f.Name == "timeout" })
		if !has && !slices.ContainsFunc(local, func(name string) bool { return strings.HasPrefix(command.Path(), name) }) {
			t.Errorf("%s has no --timeout", command.Path())
		}
	}
}
