package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

var (
	ambiguousAmount = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	// Each gives the whole part, in groups of three or as in India, and the decimals.
	amountForms = []*regexp.Regexp{
		regexp.MustCompile(`^(\d*)[.,](\d+)$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:(?:,\d{3})*|(?:,\d\d)+),\d{3})(?:\.(\d+))?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3})+)(?:,(\d+))?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:[ \x{a0}\x{202f}\x{2009}'’]\d{3})+)(?:[.,](\d+))?$`),
	}
)

// ParseAmount reads money in any country's way of writing it, if it can mean only one sum.
func ParseAmount(text string) (entry.Amount, error) {
	if a, err := words.ParseAmount(text); err == nil {
		return a, nil
	}
	switch {
	case text == "":
		return 0, errors.New("the amount is empty")
	case ambiguousAmount.MatchString(text):
		return 0, fmt.Errorf("the amount %q is ambiguous: its %q may mark thousands or decimals; write it with two decimals, such as %s.00",
			text, text[len(text)-4], onlyDigits(text))
	}
	for _, form := range amountForms {
		m := form.FindStringSubmatch(text)
		if m == nil {
			continue
		}
		decimals := m[2] + "00"
		if strings.Trim(decimals[words.Decimals:], "0") != "" {
			return 0, fmt.Errorf("the amount %q has more than two decimals; round it in the spreadsheet", text)
		}
		return words.ParseAmount("0" + onlyDigits(m[1]) + "." + decimals[:words.Decimals])
	}
	if strings.Contains(strings.ToUpper(text), "E+") {
		return 0, fmt.Errorf("the amount %q is in scientific notation, which may have dropped digits; format the column as a number with two decimals", text)
	}
	if words.Digits(text) {
		return words.ParseAmount(text) // too large
	}
	return 0, fmt.Errorf("%q is not an amount such as 1250.00; format the column as a number with two decimals, and no sign or currency", text)
}

func onlyDigits(text string) string {
	return strings.Map(func(r rune) rune {
		if r < '0' || r > '9' {
			return -1
		}
		return r
	}, text)
}

// account reads an account, whatever its letter case and the spaces around its colon.
func account(n *network.Network, column, text string) (entry.Account, error) {
	if text == "" {
		return 0, fmt.Errorf("%q is empty; fill it in, delete the row if it is a note, or label it Total if it is one", column)
	}
	if name, number, found := strings.Cut(text, ":"); found && strings.ContainsFunc(text, delimited.Blank) {
		text = strings.TrimFunc(name, delimited.Blank) + ":" + strings.TrimFunc(number, delimited.Blank)
	}
	a, err := n.ParseAccount(strings.ToLower(text))
	if err != nil {
		return 0, fmt.Errorf("%s: %w", column, err)
	}
	return a, nil
}

func checkLength(column, text string) error {
	if count := utf8.RuneCountInString(text); count > entry.MaxMemoRunes {
		return fmt.Errorf("%s has %d characters; shorten it to %d", column, count, entry.MaxMemoRunes)
	}
	return nil
}
