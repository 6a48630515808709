package managing

import "meridian.example/meridian/internal/base/entry"

// MendLimit gives an own account the limit of an entry that has been booked, perhaps without its memo. The day's total stays.
func (m *Manager) MendLimit(e *entry.Entry) {
	if l := m.limits.Get(e.From); l.first != 0 {
		l.perDay = perDayOf(e)
		m.limits.Set(e.From, l)
	}
}
