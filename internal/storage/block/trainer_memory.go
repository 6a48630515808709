package block

// TrainerBytes is the memory of a Trainer whose tables are all at their caps (journal/byte-bounds.md).
const TrainerBytes = 45 << 20

// AccountsTrainerBytes is the same for one that has no tables of habits.
const AccountsTrainerBytes = TrainerBytes / 3

// MostBytes is the most memory that the trainer takes as it is now.
func (t *Trainer) MostBytes() int64 {
	if t.habits == nil {
		return AccountsTrainerBytes
	}
	return TrainerBytes
}
