package contacts

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// A number has a decimal point or a decimal comma. The other mark, a space or an apostrophe may group its thousands.
var (
	withPoint = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([, ']\d{3})+)(\.\d*)?([eE][-+]?\d+)?$`)
	withComma = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([. ']\d{3})+)(,\d*)?([eE][-+]?\d+)?$`)

	plainMarks = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "’", "'", "\u2212", "-")
	fromPoint  = strings.NewReplacer(",", "", " ", "", "'", "")
	fromComma  = strings.NewReplacer(".", "", " ", "", "'", "", ",", ".")
)

// numberStyle reads a file's numbers. One such as 1,300 has two readings, and is read as the file's
// other numbers show that it must be.
type numberStyle struct {
	commaSeparated bool // so a point is a decimal point, unless some number shows otherwise
	point, comma   bool // some number can be read only with this decimal mark
}

// readings gives a number's value with each decimal mark, and whether it has one.
func readings(text string) (point, comma float64, pointOK, commaOK bool) {
	text = plainMarks.Replace(text)
	point, badPoint := strconv.ParseFloat(fromPoint.Replace(text), 64)
	comma, badComma := strconv.ParseFloat(fromComma.Replace(text), 64)
	return point, comma, badPoint == nil && withPoint.MatchString(text), badComma == nil && withComma.MatchString(text)
}

func (s *numberStyle) learn(text string) {
	if strings.ContainsAny(text, ".,") {
		_, _, pointOK, commaOK := readings(text)
		s.point, s.comma = s.point || pointOK && !commaOK, s.comma || commaOK && !pointOK
	}
}

func (s numberStyle) read(text string) (float64, error) {
	point, comma, pointOK, commaOK := readings(text)
	switch {
	case !pointOK && !commaOK:
		return 0, fmt.Errorf("%.40q is not a number such as 1202.5", text)
	case !commaOK:
		return point, nil
	case !pointOK || point == comma || s.comma && !s.point:
		return comma, nil
	case !s.comma && (s.point || s.commaSeparated && strings.Contains(text, ".")):
		return point, nil
	}
	return 0, fmt.Errorf("%q is ambiguous: it may be %v or %v; write numbers with no mark between the thousands, and a fourth decimal if they have three", text, point, comma)
}
