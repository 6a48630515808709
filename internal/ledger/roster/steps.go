package roster

// The steps that an outpost's status gives for a newcomer whose join it lacks, and for a leaver whose last entry it holds.
const (
	StepWhileVacant   = "the sponsor must hear it, and write its join"
	StepWhileEclipsed = "a conjunction that its relays have planned would cut it off, and must end unless you plan the same blackout for it, with its light time added to the notice"
	StepOnceLeft      = "its last entry must be final everywhere"
)
