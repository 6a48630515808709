package api

import (
	"fmt"
	"strings"
	"time"
)

// Describe says in words what is known of the entries, such as "2 entries with the same
// fields lost their keys in a restore: mars-9, accepted 2031-03-02T08:00:00Z; mars-4, accepted …".
func (m *Matches) Describe() string {
	var listed []string
	for _, e := range m.GetNewest() {
		listed = append(listed, e.Id+", accepted "+e.AcceptedAt.AsTime().Format(time.RFC3339))
	}
	if more := int(m.GetCount()) - len(listed); more > 0 {
		listed = append(listed, fmt.Sprintf("and %d earlier", more))
	}
	text := fmt.Sprintf("%d entries with the same fields lost their keys in a restore", m.GetCount())
	switch m.GetCount() {
	case 0:
		text = "at least 1 entry with the same fields lost its key in a restore"
	case 1:
		text = "1 entry with the same fields lost its key in a restore"
	}
	if len(listed) == 0 {
		return text
	}
	return text + ": " + strings.Join(listed, "; ")
}
