package contacts

import "slices"

// fastest turns one link's contacts into an ordered list with no overlaps. At each moment the
// contact with the highest rate counts, and of those the one with the shortest delay.
func fastest(list []Contact) []Contact {
	if len(list) <= 1 {
		return slices.Clone(list)
	}
	half := len(list) / 2
	return merge(fastest(list[:half]), fastest(list[half:]))
}

// merge joins two ordered lists, and uses them up.
func merge(a, b []Contact) (out []Contact) {
	for len(a) > 0 || len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && (b[0].Start < a[0].Start || b[0].Start == a[0].Start && b[0].beats(a[0])) {
			a, b = b, a
		}
		// a[0] is now the best at its start. It counts until it ends or the other list's next contact starts.
		c := a[0]
		if len(b) > 0 && b[0].Start > c.Start {
			c.End = min(c.End, b[0].Start)
		} else if len(b) > 0 {
			c.End = min(c.End, b[0].End)
			b = dropUntil(b, c)
		}
		a = dropUntil(a, c)
		if last := len(out) - 1; last >= 0 && out[last].End == c.Start && out[last].Rate == c.Rate && out[last].Delay == c.Delay {
			out[last].End = c.End
		} else {
			out = append(out, c)
		}
	}
	return out
}

func (c Contact) beats(other Contact) bool {
	return c.Rate > other.Rate || c.Rate == other.Rate && c.Delay < other.Delay
}

// dropUntil removes the part of the list's first contact that lies within done.
func dropUntil(list []Contact, done Contact) []Contact {
	if list[0].End == done.End {
		return list[1:]
	}
	list[0].Start = done.End
	return list
}
