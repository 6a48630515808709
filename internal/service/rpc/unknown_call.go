package rpc

import (
	"path"

	"meridian.example/meridian/api"
)

func lacksCall(detail string) *Problem {
	return Problemf(api.ReasonMalformed, "the replica's release lacks this call: %s; repeat it once all the outpost's replicas are upgraded", detail)
}

// correctUnknownCall rewords the previous release's answer to a large call that it lacks. That release
// checks the body against the default limit before it looks the call up, so it blames the size.
func correctUnknownCall(procedure string, p *Problem) *Problem {
	if p != nil && p.Reason == api.ReasonTooLarge && MaxRequestBytes(procedure) > api.MaxRequestBytes && p.Message == TooLarge("").Message {
		return lacksCall(path.Base(procedure))
	}
	return p
}
