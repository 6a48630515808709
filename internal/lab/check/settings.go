package check

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

// Settings is what an outpost must show, since its own final history says so, unless a later entry has changed it.
type Settings struct {
	at entry.Outpost
	// accounts has those that were renamed or limited. Only an account's home shows its limit.
	accounts map[entry.Account]accountSettings
	// closed has those of them that the history has closed.
	closed map[entry.Account]bool
	Roster Roster
}

// Roster sorts the outposts that have joined a running network, that have announced their leave, and that have left.
type Roster struct{ Joined, Leaving, Left entry.Outposts }

// accountSettings has the numbers of an account's last rename and last limit, or 0, and what they set.
type accountSettings struct {
	renamed, limited entry.Number
	nameHash         uint64
	perDay           entry.Amount
}

// NoLimit is the daily limit of an account that has none.
const NoLimit entry.Amount = -1

// ShownAccount is an account as an outpost showed it, after its history was fixed.
type ShownAccount struct {
	Name   string
	PerDay entry.Amount
	// A Closed account shows no limit, since none holds back its forwarding.
	Closed bool
}

// Accounts lists those whose settings can be compared.
func (s *Settings) Accounts() []entry.Account {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.accounts)), func(id entry.Account) bool { return s.accounts[id].renamed == 0 && id.Home() != s.at })
}

// note follows entry n of a stream.
func (s *Settings) note(e *record, n entry.Number) {
	a := s.accounts[e.from]
	switch {
	case e.kind == entry.Rename:
		a.renamed, a.nameHash = n, xxh3.Hash(e.memo)
	case e.kind != entry.Limit:
		return
	case string(e.memo) == entry.NoLimit:
		a.limited, a.perDay = n, NoLimit
	default:
		a.limited, a.perDay = n, e.extras.Fields().Sum
	}
	s.accounts[e.from] = a
}

// Contradicted lists the kinds of entry whose effect an account doesn't show.
func (s *Settings) Contradicted(id entry.Account, shown ShownAccount) (kinds []entry.Kind) {
	a := s.accounts[id]
	if a.renamed != 0 && xxh3.HashString(shown.Name) != a.nameHash {
		kinds = append(kinds, entry.Rename)
	}
	switch {
	case a.limited == 0 || id.Home() != s.at:
	case shown.Closed && !s.closed[id]:
		kinds = append(kinds, entry.Close)
	case !shown.Closed && shown.PerDay != a.perDay:
		kinds = append(kinds, entry.Limit)
	}
	return kinds
}

// SawAccount judges an account's name and limit. later has the kinds of its entries that follow the history.
func (c *Checker) SawAccount(s *Settings, id entry.Account, shown ShownAccount, later []entry.Kind) {
	at, account, a := c.network.Name(s.at), c.network.FormatAccount(id), s.accounts[id]
	for _, kind := range s.Contradicted(id, shown) {
		switch {
		case slices.Contains(later, kind):
		case kind == entry.Rename:
			c.Fail(RuleName, "%s gives %s the name %q, and %s gave it another", at, account, shown.Name, c.id(id.Home(), a.renamed))
		case kind == entry.Close:
			c.Fail(RuleClosed, "%s shows %s as closed, and so with no daily limit, but no entry closes it", at, account)
		default:
			c.Fail(RuleLimit, "%s doesn't give %s the daily limit that %s set", at, account, c.id(id.Home(), a.limited))
		}
	}
}

// SawRoster judges the roster that an outpost showed after its history was fixed. It may know more than that history, but not less.
func (c *Checker) SawRoster(s *Settings, shown Roster) {
	missed := func(what string, final, known entry.Outposts) {
		for o := range (final &^ known).All() {
			c.Fail(RuleRoster, "%s doesn't know that %s %s, though its final history says so", c.network.Name(s.at), c.network.Name(o), what)
		}
	}
	missed("has joined", s.Roster.Joined, shown.Joined)
	missed("is leaving", s.Roster.Leaving, shown.Leaving)
	missed("has left", s.Roster.Left, shown.Left)
}
