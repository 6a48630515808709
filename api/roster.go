package api

// The states of a Membership.
const (
	MemberActive  = "member"
	MemberJoining = "joining"
	MemberLeaving = "leaving"
	MemberRetired = "retired"
)
