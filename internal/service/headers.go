package service

import (
	"mime"
	"net/http"
	"regexp"
	"strings"

	"meridian.example/meridian/internal/service/rpc"
)

// protocolHeaders are optional, and have these forms in the Connect and gRPC protocols.
var protocolHeaders = [...]struct {
	name, takes string
	form        *regexp.Regexp
}{
	{"Connect-Protocol-Version", "1", regexp.MustCompile(`^1$`)},
	{"Connect-Timeout-Ms", "up to 10 digits", regexp.MustCompile(`^\d{1,10}$`)},
	{"Grpc-Timeout", "up to 8 digits and a unit", regexp.MustCompile(`^\d{1,8}[HMSmun]$`)},
}

// checkHeaders refuses what Connect would, since its own refusals have no reason.
func checkHeaders(h http.Header, stream bool) *rpc.Problem {
	for _, header := range &protocolHeaders {
		if value := h.Get(header.name); value != "" && !header.form.MatchString(value) {
			return malformed("the header %s takes %s", header.name, header.takes)
		}
	}
	switch {
	case isCallType(h.Get("Content-Type"), stream):
		return nil
	case stream:
		return malformed(`this call is a stream, so it needs gRPC or the header "Content-Type: application/connect+json"`)
	}
	return malformed(`add the header "Content-Type: application/json"`)
}

func isCallType(contentType string, stream bool) bool {
	switch contentType {
	case "application/json", "application/proto":
		return !stream
	case "application/connect+json", "application/connect+proto":
		return stream
	case "application/grpc", "application/grpc+json", "application/grpc+proto", "application/grpc-web", "application/grpc-web+json", "application/grpc-web+proto":
		return true
	}
	bare, parameters, err := mime.ParseMediaType(contentType)
	if strings.EqualFold(parameters["charset"], "utf-8") {
		delete(parameters, "charset")
	}
	return err == nil && len(parameters) == 0 && bare != contentType && isCallType(bare, stream)
}
