package check

import "meridian.example/meridian/internal/base/entry"

// Signed is what an outpost has put its signature to (R35). A checkpoint has no ID, and the receipt of a pending payment no Position.
type Signed struct {
	By       string
	ID       entry.ID
	Position entry.Position
	Hash     entry.Hash
	// Stamp is that of the entry which the receipt's outpost showed, and Fields what the receipt says of it.
	Stamp  entry.Stamp
	Fields Fields
}

// SawSigned records a receipt or a checkpoint. Call it once Closings has every restore, none of which may have lost two holders at once.
func (c *Checker) SawSigned(s Signed) {
	if s.Position > 0 {
		c.SawHash("a signature of "+s.By, s.Position, s.Hash)
	}
	switch {
	case s.ID == entry.ID{}:
	case c.Closings.Name(s.ID.Stream, s.ID.Number) != s.ID:
		c.Fail(RuleReceipt, "%s signed a receipt for %s, and a restore has dropped that", s.By, c.network.FormatID(s.ID))
	default:
		c.Holds(s.ID.Stream, s.ID.Number, func(e entry.Entry) string {
			if has := (Fields{From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo, Release: e.ReleaseAt()}); has != s.Fields || e.Kind != entry.Payment || e.Stamp != s.Stamp {
				return "it is not the payment that " + s.By + " signed for"
			}
			return ""
		})
	}
}
