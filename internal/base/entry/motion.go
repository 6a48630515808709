package entry

import (
	"fmt"
	"strconv"
	"strings"
)

// Act is what an entry of the kind Roster does (R22).
type Act uint8

// The acts. The last four are the steps of leaving, in order.
const (
	Join     Act = iota + 1 // the sponsor lets Of join, with no stamp at or below Start
	Duty                    // the sponsor makes Of the sponsor of the next Term
	Leave                   // Of announces that it leaves, and that its money goes Into an account
	Farewell                // another outpost pays no more to Of, since it holds the Leave that After names
	WindUp                  // Of begins to close its accounts
	Last                    // the stream of Of ends
)

// Motion is the content of such an entry. Its memo is a sentence, so that people can read it in the history.
type Motion struct {
	Act  Act
	Of   Outpost
	Name string

	Incarnation Incarnation `json:",omitempty"`
	Start       Stamp       `json:",omitempty"`
	Term        uint64      `json:",omitempty"`
	Into        Account     `json:",omitempty"`
	After       ID          `json:",omitzero"`
	// Owed, from format 6 on, is the unsettled covers that a Last hands to the outpost that got the leaver's money.
	Owed Amount `json:",omitempty"`
}

// motionWords are part of the canonical encoding. Each follows the outpost's name and slot.
var motionWords = [...]string{
	Join:     "joins as %x, after stamp %d",
	Duty:     "is the sponsor of term %d",
	Leave:    "is leaving, into account %d at slot %d",
	Farewell: "is paid no more, after its entry %d of %x",
	WindUp:   "closes its accounts",
	Last:     "has left",
}

const (
	motionSubject = "%s (slot %d) "
	// owedWords end a Last that has a sum Owed, which follows them.
	owedWords = ", and hands over unsettled covers of "
)

// Memo is the motion as its entry has it.
func (m Motion) Memo() string {
	values := []any{m.Name, m.Of}
	switch m.Act {
	case Join:
		values = append(values, m.Incarnation, m.Start)
	case Duty:
		values = append(values, m.Term)
	case Leave:
		values = append(values, m.Into.Number(), m.Into.Home())
	case Farewell:
		values = append(values, m.After.Number, m.After.Incarnation)
	}
	memo := fmt.Sprintf(motionSubject+motionWords[m.Act], values...)
	if m.Act == Last && m.Owed > 0 {
		memo += owedWords + strconv.FormatInt(int64(m.Owed), 10)
	}
	return memo
}

// ParseMotion reads what Memo wrote, and reports false for any other text.
func ParseMotion(memo string) (Motion, bool) {
	for act := Join; act <= Last; act++ {
		var number uint32
		var home Outpost
		m := Motion{Act: act}
		values := append([]any{&m.Name, &m.Of}, [Last + 1][]any{
			Join: {&m.Incarnation, &m.Start}, Duty: {&m.Term}, Leave: {&number, &home}, Farewell: {&m.After.Number, &m.After.Incarnation},
		}[act]...)
		words := motionSubject + motionWords[act]
		if act == Last && strings.Contains(memo, owedWords) {
			words, values = words+owedWords+"%d", append(values, &m.Owed)
		}
		_, err := fmt.Sscanf(memo, words, values...)
		if m.Into = NewAccount(home, number); act == Farewell {
			m.After.Stream = m.Of
		}
		if err == nil && m.Of < MaxOutposts && m.Memo() == memo {
			return m, true
		}
	}
	return Motion{}, false
}
