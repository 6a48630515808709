package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet"
)

// sheetChecks is embedded in the commands that read a sheet, of payments or of accounts.
type sheetChecks struct {
	Total        *string  `placeholder:"AMOUNT" help:"Go on only if the sheet's rows add up to this. A sheet that can be read in two ways needs it, or a Total row."`
	IgnoreColumn []string `sep:"none" placeholder:"HEADING" help:"Go on whatever this column holds. A column that is neither read nor known to be harmless stops the sheet. Repeat it for each column."`
}

func (c *sheetChecks) given() bool { return c.Total != nil || c.IgnoreColumn != nil }

// options gives what the flags say. At a terminal, a missing total is asked for.
func (c *sheetChecks) options(env *Env) (sheet.Options, error) {
	o := sheet.Options{Ignore: c.IgnoreColumn}
	if c.Total != nil {
		total, err := sheet.ParseAmount(strings.TrimSpace(*c.Total))
		if err != nil {
			return o, usagef("--total: %q is not one plain amount; write it with a point and two decimals, such as 1250.00", *c.Total)
		}
		o.Total = &total
	}
	if isTerminal(env.Stdin) && isTerminal(env.Stderr) {
		o.AskTotal = env.askTotal
	}
	return o, nil
}

// askTotal asks until it gets an amount, or an empty line.
func (env *Env) askTotal(why error) *entry.Amount {
	fmt.Fprintln(env.Stderr, words.PrintableLines(why.Error()))
	for answers := bufio.NewScanner(env.Stdin); ; {
		fmt.Fprint(env.Stderr, "By your own records, what should the rows add up to? (Enter to stop) ")
		if !answers.Scan() || strings.TrimSpace(answers.Text()) == "" {
			return nil
		}
		total, err := sheet.ParseAmount(strings.TrimSpace(answers.Text()))
		if err == nil {
			return &total
		}
		fmt.Fprintln(env.Stderr, "Write it with a point and two decimals, such as 1250.00.")
	}
}

// readSheet gives the rows of a file, or of standard input if path is "-", and prints the reader's notes.
func readSheet[Row any](ctx context.Context, env *Env, path string, read func(io.Reader) ([]Row, []string, error)) ([]Row, error) {
	var notes []string
	rows, err := whileWanted(ctx, func() (rows []Row, err error) {
		source := env.Stdin
		if path != "-" {
			file, err := os.Open(path)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			source = file
		}
		rows, notes, err = read(source)
		return rows, err
	})
	if err != nil {
		return nil, err
	}
	for _, note := range notes {
		fmt.Fprintln(env.Stderr, note)
	}
	return rows, nil
}

// rejectSheet reports a sheet that can't be used. It never speaks for earlier runs: the command may be a repeat,
// and an interrupted pipe looks like a bad sheet. repeat is the advice if the command was only kept from reading it.
func rejectSheet(env *Env, path, repeat string, cause error) error {
	err := fmt.Errorf("%s: %w\nNothing was sent this time", path, cause)
	if unanswered(cause) || errors.Is(cause, context.Canceled) {
		return &exitError{exitUnsettled, fmt.Errorf("%w. %s", err, repeat)}
	}
	if problems, ok := errors.AsType[*sheet.Problems](cause); ok {
		result := struct {
			Error    string          `json:"error"`
			Problems []sheet.Problem `json:"problems"`
		}{err.Error(), problems.First}
		return errors.Join(err, env.Print(result, func(io.Writer) {}))
	}
	return err
}
