package vault

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// answerStart is how much of an answer is read to judge it. An S3 server's errors are far shorter.
const answerStart = 4 << 10

// ownAnswers fails a request unless an answer that says what the store has is one that S3 gives to that request.
// The client goes by the status alone. It would take a proxy's page for an empty listing, a stored object or a missing one.
type ownAnswers struct{ http.RoundTripper }

func (t ownAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode/100 != 2 && response.StatusCode != http.StatusNotFound {
		return response, err
	}
	body := response.Body
	start, err := io.ReadAll(io.LimitReader(body, answerStart))
	if err == nil && !isOwn(request, response, start) {
		err = busyError{fmt.Errorf("the answer is a %d that no S3 server gave, so look at any proxy in between", response.StatusCode)}
	}
	if err != nil {
		_ = body.Close() // it was only read
		return nil, err
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), body), body}
	return response, nil
}

func isOwn(request *http.Request, response *http.Response, start []byte) bool {
	tagged, empty := response.Header.Get("ETag") != "", len(bytes.TrimSpace(start)) == 0
	switch query := request.URL.Query(); {
	case response.StatusCode == http.StatusNotFound:
		return rootOf(start) == "Error"
	case query.Has("list-type"):
		return rootOf(start) == "ListBucketResult"
	case query.Has("location"):
		return rootOf(start) == "LocationConstraint" || rootOf(start) == "CreateBucketConfiguration" // the second is SeaweedFS's
	case request.Method == http.MethodPut:
		return tagged && empty
	case request.Method == http.MethodDelete:
		return empty
	}
	// A web server tags its pages too, but no object is stored as HTML.
	return tagged && !strings.Contains(response.Header.Get("Content-Type"), "html")
}

// rootOf names the first element of some XML, or gives "".
func rootOf(text []byte) string {
	for decoder := xml.NewDecoder(bytes.NewReader(text)); ; {
		token, err := decoder.RawToken()
		if err != nil {
			return ""
		}
		if element, ok := token.(xml.StartElement); ok {
			return element.Name.Local
		}
	}
}
