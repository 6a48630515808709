package paying

import (
	"slices"

	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/request"
)

// permit judges a batch that staff have sent (R33). A retry gets its first answers whatever has become of its approval.
func (ba *Applier) permit(b *request.LoggedBatch) (under *oversight.Request, refusal, err error) {
	if under, refusal = ba.Overseer.Permit(b.Token, b.Act, ba.Stamps.Reading); refusal == nil {
		return under, nil, nil
	}
	if answered, err := ba.answered(*b); !answered || err != nil {
		return nil, refusal, err
	}
	return nil, nil, nil
}

// answered reports whether a batch's keys leave nothing to decide. A record is not enough, since a refusal in doubt can be decided again.
func (ba *Applier) answered(b request.LoggedBatch) (bool, error) {
	b.Keys = slices.Clone(b.Keys) // a look-up moves a key on, and the next would then find nothing
	if b.Atomic {
		verdict, err := ba.recallBatch(&b, make([]request.Answer, len(b.Rows)))
		return verdict.Outcome != 0, err
	}
	for i := range b.Rows {
		if answer, err := ba.Keys.Recall(&b.Keys[i], b.Rows[i].Fields, b.Rows[i:i+1]); answer.Outcome == 0 || err != nil {
			return false, err
		}
	}
	return true, nil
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
