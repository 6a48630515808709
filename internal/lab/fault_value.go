package lab

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/network"
)

// Values that actions take.
const (
	percent      = "percent"
	datagrams    = "datagrams"
	missionMilli = "mission ms"
	lightTime    = "time"
	roundTrip    = "round trip"
	bitRate      = "rate"
	freeBytes    = "[free bytes]"
	seed         = "[seed]"
)

func (a Action) parseValue(text string) (*float64, error) {
	switch {
	case text == "" && (a.Value == "" || a.Value[0] == '['):
		return nil, nil
	case a.Value == "":
		return nil, fmt.Errorf("%s takes no value", a.Name)
	}
	low, high := 0.0, 1e18
	switch a.Value {
	case lightTime:
		return parseDelay(text)
	case roundTrip:
		return parseRoundTrip(text)
	case bitRate:
		return parseRate(text)
	case percent:
		text, high = strings.TrimSuffix(text, "%"), 100
	case missionMilli:
		high = float64(100 * 365 * 24 * time.Hour / time.Millisecond)
		low = -high
	}
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || !(v >= low && v <= high) {
		return nil, fmt.Errorf("the value of %s is %s, from %.0f to %.0f, and %q is not", a.Name, strings.Trim(a.Value, "[]"), low, high, text)
	}
	return &v, nil
}

// parseDelay gives nanoseconds. A number with no unit is milliseconds, as all times in a trace are.
func parseDelay(text string) (*float64, error) {
	delay, err := time.ParseDuration(withUnit(text, "ms"))
	if err != nil || delay < 0 || delay > network.MaxDelay {
		return nil, fmt.Errorf("the value of delay is a mission time of up to 30 days, such as 24m, or a number of ms, or 0 to undo it, and %q is not", text)
	}
	return new(float64(delay)), nil
}

// parseRoundTrip gives nanoseconds, like parseDelay.
func parseRoundTrip(text string) (*float64, error) {
	trip, err := time.ParseDuration(withUnit(text, "ms"))
	if err != nil || trip < 0 || trip > time.Second {
		return nil, fmt.Errorf("the value of distance is a wall time of up to 1s, such as 2ms, or 0 to undo it, and %q is not", text)
	}
	return new(float64(trip)), nil
}

// parseRate gives bit/s, which is also what a number with no unit is.
func parseRate(text string) (*float64, error) {
	rate, err := network.ParseRate(withUnit(text, "bit/s"))
	if err != nil || text != "0" && rate < network.MinRate {
		return nil, fmt.Errorf(`the value of rate is at least %s, such as "1 Mbit/s", or a number of bit/s, or 0 to undo it, and %q is not`, network.FormatRate(network.MinRate), text)
	}
	return new(float64(rate)), nil
}

func withUnit(text, unit string) string {
	if v, err := strconv.ParseFloat(text, 64); err == nil {
		return strconv.FormatFloat(v, 'f', -1, 64) + unit
	}
	return text
}
