package cli

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

//go:generate go test . -run TestTheReferenceIsCurrent -write-reference

var writeReference = flag.Bool("write-reference", false, "write the manual's page of commands and flags")

func TestTheReferenceIsCurrent(t *testing.T) {
	const path = "../../docs/reference/commands.md"
	page := bytes.NewBufferString("# Commands and flags\n\n`go generate ./internal/cli` writes this page from the program's help. " +
		"[The command line](../cli.md) has the rules that the commands share.\n")
	root := kong.Must(&commands{}, kong.NamedMapper("text", kong.MapperFunc(freeText)), describeOutputs, kong.NoDefaultHelp()).Model.Node
	page.WriteString("\nEvery command takes these flags. A subcommand also takes the flags of the command above it.\n")
	describeValues(page, root, map[string]bool{})
	describeCommands(page, root)
	if *writeReference {
		if err := os.WriteFile(path, page.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, page.Bytes()) {
		t.Error("docs/reference/commands.md doesn't match the help; run `go generate ./internal/cli`")
	}
}

func describeCommands(page *bytes.Buffer, parent *kong.Node) {
	described := map[string]bool{}
	for _, command := range parent.Children {
		if command.Hidden {
			continue
		}
		fmt.Fprintf(page, "\n##%s %s\n\n%s\n\n    meridian %s\n", strings.Repeat("#", command.Depth()), command.Path(), command.Help, command.Summary())
		if command.Detail != "" {
			fmt.Fprintf(page, "\n```text\n%s\n```\n", strings.Trim(command.Detail, "\n"))
		}
		describeValues(page, command, described)
		describeCommands(page, command)
	}
}

// describeValues gives only the name of a flag that is in described, since the benchmarks share dozens.
func describeValues(page *bytes.Buffer, command *kong.Node, described map[string]bool) {
	var rows, repeated []string
	for _, argument := range command.Positional {
		rows = append(rows, describeValue(argument.Summary(), argument))
	}
	for _, f := range command.Flags {
		switch row := describeValue(f.String(), f.Value); {
		case f.Hidden:
		case described[row]:
			repeated = append(repeated, "`--"+f.Name+"`")
		default:
			rows, described[row] = append(rows, row), true
		}
	}
	if len(rows) > 0 {
		fmt.Fprintf(page, "\n| Takes | Meaning |\n|---|---|\n%s", strings.Join(rows, ""))
	}
	if len(repeated) > 0 {
		fmt.Fprintf(page, "\nAs above: %s.\n", strings.Join(repeated, ", "))
	}
}

func describeValue(name string, v *kong.Value) string {
	help := v.Help
	if v.Default != "" && !strings.Contains(help, "default") {
		help += " Default: `" + v.Default + "`."
	}
	for _, variable := range v.Tag.Envs {
		help += " `$" + variable + "` sets it too."
	}
	cell := strings.NewReplacer("|", `\|`, "\n", " ").Replace
	return fmt.Sprintf("| `%s` | %s |\n", cell(name), cell(help))
}
