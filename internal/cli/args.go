package cli

import (
	"context"
	"math"
	"reflect"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// span is a flag for a length of time, which may have days.
type span time.Duration

func (s *span) UnmarshalText(text []byte) error {
	d, err := words.ParseDuration(string(text))
	*s = span(d)
	return err
}

func (s *span) or(otherwise time.Duration) time.Duration {
	if s == nil {
		return otherwise
	}
	return time.Duration(*s)
}

// limit ends ctx after s, unless s is 0.
func (s span) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if s == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Duration(s))
}

// freeText reads a flag whose value may start with a hyphen, as the memo "-5%" does. A value that
// starts with two hyphens is still taken for the next flag, since the user has probably left the value
// out.
func freeText(ctx *kong.DecodeContext, target reflect.Value) error {
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	if next := ctx.Scan.Peek(); next.InferredType() == kong.ShortFlagToken {
		target.SetString(ctx.Scan.Pop().String())
		return nil
	}
	value, err := ctx.Scan.PopValue("string")
	target.SetString(value.String())
	return err
}

// positiveAmount reads an amount from the command line.
func positiveAmount(text string) (entry.Amount, error) {
	amount, err := words.ParseAmount(text)
	if err != nil {
		return 0, usagef("%w", err)
	}
	if amount == 0 {
		return 0, usagef("the amount must be at least 0.01")
	}
	return amount, nil
}

// checkEmulation checks --speed and --base-port, each if it was given.
func checkEmulation(speed *float64, basePort *int) error {
	switch {
	case speed != nil && !(*speed > 0 && *speed <= network.MaxSpeed):
		return usagef("--speed must be above 0 and at most %d", network.MaxSpeed)
	case basePort != nil && (*basePort < 0 || *basePort > math.MaxUint16):
		return usagef("--base-port must be from 0 to %d", math.MaxUint16)
	}
	return nil
}

// checkText checks a memo or a name.
func checkText(flag, text string) error {
	if !entry.ValidText(text) {
		return usagef("%s must be UTF-8 text of at most %d characters", flag, entry.MaxMemoRunes)
	}
	return nil
}

// account reads an account from the command line.
func (env *Env) account(ctx context.Context, text string) (*network.Network, entry.Account, error) {
	n, err := env.Network(ctx)
	if err != nil {
		return nil, 0, err
	}
	account, err := n.ParseAccount(text)
	if err != nil {
		return nil, 0, usagef("%w", err)
	}
	return n, account, nil
}

// homeName is the outpost in an account's name.
func homeName(account string) string {
	name, _, _ := strings.Cut(account, ":")
	return name
}
