package sim

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// everywhere does something to each machine of m's outpost.
func (m *Machine) everywhere(do func(*Machine)) func() {
	return func() {
		for _, each := range m.w.Outposts[m.Home] {
			do(each)
		}
	}
}

func (s *Storm) repairs(m *Machine) []Fault {
	return []Fault{
		{"revive the outpost", func() { s.Revive(m.Home) }},
		{"restore its links", func() { s.Blackout(m.Home, false) }},
		{"heal all", s.Heal},
	}
}

func (s *Storm) processFaults(m *Machine) []Fault {
	next := s.Outposts[m.Home][int(m.Slot+1)%len(s.Outposts[m.Home])]
	return []Fault{
		{"kill", m.Kill},
		{"restart", func() { m.Kill(); m.Start() }},
		{"kill two", func() { m.Kill(); next.Kill() }},
		{"restart the outpost", func() { m.everywhere((*Machine).Kill)(); s.Revive(m.Home) }},
		{"power loss", m.CutPower},
		{"power loss in the outpost", func() { m.everywhere((*Machine).CutPower)(); s.Revive(m.Home) }},
		{"pause", func() { m.Pause(true) }},
		{"pause the outpost", m.everywhere(func(m *Machine) { m.Pause(true) })},
		{"isolate", func() { m.Isolate(true) }},
		{"isolate one way", func() { m.deaf = s.rand.IntN(2) == 0; m.mute = !m.deaf }},
	}
}

func (s *Storm) diskFaults(m *Machine) []Fault {
	faults := []Fault{
		{"slow disk", func() { m.diskDelay = s.upTo(300 * ms) }},
		{"full disk", func() { m.diskFree = pick[int64](s.Sim, tight, full) }},
		{"failed write", func() { m.failWrite(func() {}) }},
		{"kill in a write", func() { m.failWrite(m.Kill) }},
		{"power loss in a write", func() { m.failWrite(m.everywhere((*Machine).CutPower)) }},
		{"copy the disk", m.everywhere(func(m *Machine) { s.copies[m] = m.copyDisk() })},
	}
	if !s.mayHarm(m) {
		return faults
	}
	hurt := func(latent bool, do func()) func() {
		return func() {
			s.noteHarm(m, latent)
			m.Kill()
			do()
			if s.rand.IntN(2) == 0 {
				m.reboot()
			}
			m.Start()
		}
	}
	spoil := func(truncate bool) func() {
		_, harmedBefore := s.harmed[m]
		return hurt(true, func() {
			path, was := m.spoil(truncate)
			if *narrate {
				fmt.Println("spoiled", path)
			}
			if h := s.harmed[m]; !harmedBefore {
				h.path, h.was = path, was
				s.harmed[m] = h
			}
		})
	}
	faults = append(faults, Fault{"wipe", hurt(false, m.Wipe)}, Fault{"flip a bit", spoil(false)}, Fault{"truncate a file", spoil(true)})
	if old := s.copies[m]; old != nil {
		restore := Fault{"restore an old copy", hurt(true, func() { m.disk = old; s.copies[m] = m.copyDisk() })}
		faults = append(faults, restore, restore)
	}
	return faults
}

func (s *Storm) clockFaults(m *Machine) []Fault {
	offset := pick(s.Sim, time.Second, paced(s.Net, time.Minute), paced(s.Net, 50*time.Minute), 2*time.Hour, decade) * pick[time.Duration](s.Sim, 1, -1)
	return []Fault{
		{fmt.Sprint("clock off by ", offset), func() { m.clockOffset = offset }},
		{fmt.Sprint("all clocks off by ", offset), m.everywhere(func(m *Machine) { m.clockOffset = offset })},
		{"all clocks frozen", m.everywhere(func(m *Machine) { m.frozenAt = s.missionTime() })},
	}
}

func (s *Storm) operatorActions(m *Machine) []Fault {
	control := func(c func(now entry.Time) ledger.Control) func() {
		return func() { m.Receive(0, func(r *replica.Replica) { r.ControlAsync(c(r.Now()), func(error) {}) }) }
	}
	minute := paced(s.Net, time.Minute)
	lead, start, length := s.upTo(3*minute), s.upTo(minute), time.Second+s.upTo(4*minute)
	plan := control(func(now entry.Time) ledger.Control {
		p := ledger.NewPlan(now.Add(start), length, minute/3, minute/2)
		return ledger.Control{Plan: &p}
	})
	return []Fault{
		{"set a lead", control(func(entry.Time) ledger.Control { return ledger.Control{Lead: &lead} })},
		{"plan a conjunction that never comes", plan},
		{"plan a conjunction that comes early or late", func() {
			plan()
			dark := s.Net.Wall(s.upTo(2*start + 1))
			s.Sim.After(dark, func() { s.Blackout(m.Home, true) })
			s.Sim.After(dark+s.Net.Wall(s.upTo(2*length)), func() { s.Blackout(m.Home, false) })
		}},
		{"cancel a plan", control(func(entry.Time) ledger.Control { return ledger.Control{CancelPlan: 1} })},
		{"hand over", func() { m.Receive(0, func(r *replica.Replica) { r.Group().HandOver(func() {}) }) }},
	}
}

const decade = 10 * 365 * 24 * time.Hour
