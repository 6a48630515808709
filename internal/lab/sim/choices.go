package sim

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// ChooseCredit tells an outpost when credits can be spent there, again and again until it has answered.
func (w *World) ChooseCredit(home entry.Outpost, rule string) {
	control, called, answered := ledger.Control{Credit: rule, Call: &ledger.Call{Key: w.newKey()}}, w.tick(), false
	w.persist(home, func() bool { return answered }, func(m *Machine, done func()) {
		m.Receive(w.upTo(ms), func(r *replica.Replica) {
			process := m.process
			r.ControlAsync(control, func(err error) {
				if m.process != process || err != nil {
					answered = answered || w.left.Has(home) // it writes nothing after its last entry
					done()
					return
				}
				r.ReadAsync(func(l *ledger.Ledger, err error) {
					if done(); m.process != process || err != nil {
						return
					}
					answered, w.count[home] = true, max(w.count[home], l.Summary().Credit.Last(home).Number)
					if rule == entry.OnceFinal && l.Format() < ledger.Format6 { // it takes nothing back since
						w.Checker.ChoseFinal(home, called, w.tick())
					}
				})
			})
		})
	})
}
