package block

// TrainerBytes is the memory of a Trainer whose tables are all at their caps (journal/byte-bounds.md).
const TrainerBytes = 45 << 20

// MostBytes is the most memory that the trainer takes as it is now. Two thirds of TrainerBytes are for habits.
func (t *Trainer) MostBytes() int64 {
	if t.habits == nil {
		return TrainerBytes / 3
	}
	return TrainerBytes
}
