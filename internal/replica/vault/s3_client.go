package vault

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"meridian.example/meridian/internal/base/hosts"
)

func s3Transport(secure bool) (http.RoundTripper, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = hosts.Within(30 * time.Second) // the library's own limit
	return transport, nil
}

func s3Client(parameters string, getenv func(string) string, newTransport func(secure bool) (http.RoundTripper, error)) (*minio.Client, error) {
	query, err := url.ParseQuery(parameters)
	for name, values := range query {
		if name != "endpoint" && name != "region" || len(values) > 1 {
			err = errors.ErrUnsupported
		}
	}
	if err != nil {
		return nil, errors.New("its only parameters are endpoint and region, once each")
	}
	server, err := url.Parse(cmp.Or(query.Get("endpoint"), getenv("AWS_ENDPOINT_URL_S3"), getenv("AWS_ENDPOINT_URL")))
	if err != nil || server.Scheme != "http" && server.Scheme != "https" || server.Host == "" || server.User != nil || strings.Trim(server.Path, "/") != "" {
		return nil, errors.New("name its server as https://host:port, in the parameter endpoint or in AWS_ENDPOINT_URL")
	}
	keys, err := s3Keys(getenv)
	if err != nil {
		return nil, err
	}
	transport, err := newTransport(server.Scheme == "https")
	if err != nil {
		return nil, err
	}
	return minio.New(server.Host, &minio.Options{
		Transport:  ownAnswers{transport},
		Creds:      keys,
		Secure:     server.Scheme == "https",
		Region:     cmp.Or(query.Get("region"), getenv("AWS_REGION")), // with none, the client asks the server
		MaxRetries: s3Attempts,
	})
}

// s3Keys gives the keys in the environment, or else those in the file that it names. The library reads that file
// for each request, so keys that expire can be renewed. It is given no chain, which would go on to ask a metadata service.
func s3Keys(getenv func(string) string) (*credentials.Credentials, error) {
	switch id, secret, file := getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY"), getenv("AWS_SHARED_CREDENTIALS_FILE"); {
	case id != "" && secret != "":
		return credentials.NewStaticV4(id, secret, getenv("AWS_SESSION_TOKEN")), nil
	case id == "" && secret == "" && file != "":
		return credentials.NewFileAWSCredentials(file, cmp.Or(getenv("AWS_PROFILE"), "default")), nil
	}
	return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to its keys, or else AWS_SHARED_CREDENTIALS_FILE to a file that has them")
}

// ownAnswers fails a request whose 404 has no S3 error in it, as a proxy's hasn't. The client would take that for a missing key or bucket.
type ownAnswers struct{ http.RoundTripper }

func (t ownAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	_ = response.Body.Close() // it was only read
	if err != nil || xml.Unmarshal(body, new(minio.ErrorResponse)) != nil {
		return nil, errors.New("the answer is a 404 that no S3 server gave, so look at any proxy in between")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
