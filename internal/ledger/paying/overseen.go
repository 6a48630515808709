package paying

import (
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/request"
)

// permit judges a batch that staff have sent (R33). A retry gets its first answers whatever has become of its approval.
func (ba *Applier) permit(b *request.LoggedBatch) (under *oversight.Request, refusal, err error) {
	if under, refusal = ba.Overseer.Permit(b.Token, b.Act, ba.Stamps.Reading); refusal == nil || b.Atomic {
		return under, refusal, nil
	}
	for i := range b.Keys {
		if _, found, err := ba.Keys.Find(&b.Keys[i]); !found || err != nil {
			return nil, refusal, err
		}
	}
	return nil, nil, nil
}

// record adds such a batch to the audit trail (R34), unless it has changed nothing.
func (ba *Applier) record(b *request.LoggedBatch, under *oversight.Request, answers []request.Answer) {
	var effect oversight.Effect
	for i := range answers {
		switch a := &answers[i]; {
		case !a.Recorded():
		case a.Outcome == request.Accepted:
			if effect.Rows++; effect.First == 0 {
				effect.First = a.Number
			}
			effect.First, effect.Last = min(effect.First, a.Number), max(effect.Last, a.Number)
		case b.Rows[i].Kind == request.Cancel:
			effect.Rows++
		default:
			effect.Refusals++
		}
	}
	if effect.Rows+effect.Refusals > 0 {
		effect.Life = ba.Recovery.Closings.Incarnation(ba.Streams.Home, effect.Last)
		ba.Overseer.Record(b.Token, b.Act, under, effect, false, ba.Stamps.Reading)
	}
}
