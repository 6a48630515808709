package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"meridian.example/meridian/internal/lab/check"
)

// Report is the outcome of a run. Its figures count only if it is Verified.
type Report struct {
	Figures  Figures
	Caveats  []string // what was skipped or scaled down
	Findings []check.Finding
}

// Verified reports whether the run kept every promise.
func (r *Report) Verified() bool { return len(r.Findings) == 0 }

// Figure is a named number, text or nested Figures.
type Figure struct {
	Name  string
	Value any
}

// Figures is a JSON object that keeps its order.
type Figures []Figure

func (f *Figures) add(name string, value any) {
	if v, ok := value.(float64); ok {
		if math.IsNaN(v) || math.IsInf(v, 0) {
			return // nothing was measured
		}
		value = math.Round(v*1000) / 1000
	}
	*f = append(*f, Figure{name, value})
}

// Get returns a figure's value, or nil.
func (f Figures) Get(name string) any {
	if i := slices.IndexFunc(f, func(figure Figure) bool { return figure.Name == name }); i >= 0 {
		return f[i].Value
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (f Figures) MarshalJSON() ([]byte, error) {
	members := make([]string, len(f))
	for i, figure := range f {
		value, err := json.Marshal(figure.Value)
		if err != nil {
			return nil, err
		}
		members[i] = fmt.Sprintf("%q:%s", figure.Name, value)
	}
	return []byte("{" + strings.Join(members, ",") + "}"), nil
}

// String puts the figures on one line.
func (f Figures) String() string {
	parts := make([]string, len(f))
	for i, figure := range f {
		parts[i] = figure.Name + " " + formatValue(figure.Value)
	}
	return strings.Join(parts, ", ")
}

func formatValue(value any) string {
	if v, ok := value.(float64); ok {
		return strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%.3f", v), "0"), ".")
	}
	return fmt.Sprint(value)
}

// MarshalJSON gives one flat object: the figures, then notes, findings and verified.
func (r *Report) MarshalJSON() ([]byte, error) {
	return append(slices.Clip(r.Figures),
		Figure{"notes", append([]string{}, r.Caveats...)},
		Figure{"findings", r.Findings},
		Figure{"verified", r.Verified()},
	).MarshalJSON()
}

// WriteText writes the report as a table.
func (r *Report) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, figure := range r.Figures {
		fmt.Fprintf(table, "%s\t%s\n", figure.Name, formatValue(figure.Value))
	}
	for _, note := range r.Caveats {
		fmt.Fprintf(table, "note\t%s\n", note)
	}
	for _, finding := range r.Findings {
		fmt.Fprintf(table, "BROKEN\t%v\n", finding)
	}
	fmt.Fprintf(table, "verified\t%t\n", r.Verified())
	table.Flush()
}
