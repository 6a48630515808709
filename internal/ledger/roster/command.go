package roster

import "meridian.example/meridian/internal/base/entry"

// Command changes the roster. One field is set.
type Command struct {
	// These are an operator's. Seat gives a newcomer its slot, at the sponsor. Withdraw turns it away again before it has
	// joined. Move gives an outpost another site. Leave has this outpost leave, with its money going to that account.
	Seat     *Site          `json:",omitempty"`
	Withdraw *entry.Outpost `json:",omitempty"`
	Move     *Site          `json:",omitempty"`
	Leave    entry.Account  `json:",omitempty"`
	// Excuse, from format 7 on, has this outpost's restore go on without the entries at one that is joining or leaving.
	Excuse *entry.Outpost `json:",omitempty"`

	// The rest are the leader's verdicts on what it has heard (R13). Adopt has sites from other outposts.
	Adopt []Site `json:",omitempty"`
	// Join says that the sponsor has heard a newcomer. Only Of and Start are set.
	Join *entry.Motion `json:",omitempty"`
	// Welcome says that every member has reported holding this newcomer's join.
	Welcome *Reports `json:",omitempty"`
	// WindUp says that the others stay connected without this outpost.
	WindUp bool `json:",omitempty"`
	// Keep has dismissals that the leader has signed, from format 6 on.
	Keep []Dismissal `json:",omitempty"`
}

// Reports sums up those of the members.
type Reports struct {
	LastClosing uint64
	// Clock is the latest of their clocks. No advice that left the newcomer out reaches beyond it.
	Clock entry.Time
}
