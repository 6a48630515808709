package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"
)

// consent is embedded in the commands that can't be undone.
type consent struct {
	Yes bool `short:"y" help:"Don't ask to confirm."`
}

// confirm asks a question on the terminal, and fails unless the answer is yes. It also fails once ctx
// has ended, since the checks that led to the question may have been cut short.
func (c consent) confirm(ctx context.Context, env *Env, question string) error {
	if c.Yes || ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Fprintf(env.Stderr, "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(env.Stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed, so nothing was changed; answer y, or add --yes")
}

// person is whoever is at the terminal.
type person struct {
	env     *Env
	consent consent
}

func (c consent) person(env *Env) person { return person{env, c} }

func (p person) Notef(format string, args ...any) { p.env.notef(format, args...) }

func (p person) Confirm(ctx context.Context, question string) error {
	return p.consent.confirm(ctx, p.env, question)
}
