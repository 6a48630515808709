package rpc

import (
	"bytes"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"meridian.example/meridian/api"
)

// list is a request's repeated field, or its map.
type list struct {
	// number is the field's. If the request has two lists, they count as one, and second is the other's.
	number, second protowire.Number
	// mark comes once for each row in JSON. It may also be in a string, which counts too many. Without one, the objects are counted exactly.
	mark byte
	// most is how many rows the decoder stops at. If it stops at none that bounds its memory, tooMany refuses more than api.MaxBatch.
	most    int
	tooMany error
}

var errTooManyNodes = Problemf(api.ReasonTooLarge, "a contact plan's map names at most about %d nodes", api.MaxBatch)

// ErrTooManyTokens refuses a call that would issue more than api.MaxTokenBatch.
var ErrTooManyTokens = Problemf(api.ReasonTooLarge, "a call issues at most %d tokens; split it", api.MaxTokenBatch)

// listOf knows every request that has a list.
func listOf(msg any) (_ list, has bool) {
	switch msg.(type) {
	case *api.PayBatchRequest, *api.PayDatedBatchRequest, *api.OpenAccountsRequest:
		return list{number: 1, most: api.MaxBatch, tooMany: errTooManyRows}, true
	case *api.IssueTokensRequest:
		return list{number: 1, mark: ',', most: api.MaxBatch, tooMany: ErrTooManyTokens}, true
	case *api.IssueTokenRequest: // its body is small
		return list{number: 12, mark: '"', most: math.MaxInt}, true
	case *api.SetFourEyesRequest: // its body is small
		return list{number: 3, mark: '"', most: math.MaxInt}, true
	case *api.LookUpKeysRequest: // its body is small
		return list{number: 1, second: 2, mark: '{', most: math.MaxInt}, true
	case *api.SetReplicasRequest: // its body is small
		return list{number: 1, mark: '{', most: math.MaxInt}, true
	case *api.LoadContactsRequest:
		return list{number: 2, mark: ',', most: api.MaxBatch, tooMany: errTooManyNodes}, true
	}
	return list{}, false
}

func countJSON(data []byte, l list) int {
	if l.mark != 0 {
		return bytes.Count(data, []byte{l.mark})
	}
	objects := 0
	for i, depth, quoted := 0, 0, false; i < len(data); i++ {
		switch {
		case data[i] == '\\':
			i++
		case data[i] == '"':
			quoted = !quoted
		case data[i] == '{' && !quoted:
			if depth++; depth == 2 { // the request is at depth 1, and a row may have objects within it
				objects++
			}
		case data[i] == '}' && !quoted:
			depth--
		}
	}
	return objects
}

// countBinary stops at what is malformed, where decoding fails too.
func countBinary(data []byte, l list) (rows int) {
	for len(data) > 0 {
		number, _, n := protowire.ConsumeField(data)
		if n < 0 {
			break
		}
		if data = data[n:]; number == l.number || number == l.second {
			rows++
		}
	}
	return rows
}
