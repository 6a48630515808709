package client

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"meridian.example/meridian/api"
)

// withKey gives an operator's change a key if it has none, so that all its attempts take
// effect once. A request that moves money needs a key which its caller has kept, and gets none here.
func withKey(request proto.Message) proto.Message {
	switch request.(type) {
	case *api.IssueTokenRequest, *api.IssueTokensRequest, *api.SetLeadRequest, *api.AcceptClockRequest, *api.PlanConjunctionRequest,
		*api.CancelConjunctionRequest, *api.LoadContactsRequest, *api.ClearContactsRequest, *api.SetCreditRequest, *api.SetFourEyesRequest:
	default:
		return request
	}
	m := request.ProtoReflect()
	key := m.Descriptor().Fields().ByName("key")
	if m.Has(key) {
		return request
	}
	keyed := m.Type().New()
	proto.Merge(keyed.Interface(), request)
	keyed.Set(key, protoreflect.ValueOfString(NewKey()))
	return keyed.Interface()
}
