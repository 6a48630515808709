package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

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
	client, err := minio.New(server.Host, &minio.Options{
		Transport:  ownAnswers{inRegionOf(server, transport)},
		Creds:      keys,
		Secure:     server.Scheme == "https",
		Region:     cmp.Or(query.Get("region"), getenv("AWS_REGION")), // with none, the client asks the server
		MaxRetries: s3Attempts,
	})
	if err != nil {
		return nil, err
	}
	// For AWS the client picks the host itself, by region. It would pick a dual-stack one, which a private route or a firewall may not cover.
	client.SetS3EnableDualstack(strings.Contains(server.Host, "dualstack"))
	return client, nil
}

// ownRegion keeps requests in the region that an AWS endpoint's name has. The client would
// send them to any other region that is set, and to us-east-1 if it doesn't know the endpoint's.
type ownRegion struct {
	http.RoundTripper
	// domain is the endpoint's name from the region on. Both are empty for any other server.
	region, domain string
}

func inRegionOf(server *url.URL, transport http.RoundTripper) ownRegion {
	region, host := s3utils.GetRegionFromURL(*server), server.Hostname()
	return ownRegion{transport, region, host[strings.LastIndex(host, region):]}
}

func (t ownRegion) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Hostname(), t.domain) { // the name begins with the bucket's, which may have a region in it
		return t.RoundTripper.RoundTrip(request)
	}
	if request.Body != nil {
		_ = request.Body.Close() // as a RoundTripper must
	}
	return nil, fmt.Errorf("that is not the endpoint's region, %s, so nothing was sent; set no other region, and name an endpoint that this release knows", t.region)
}

// s3Keys gives the keys in the environment, or else those in the file that it names. The library reads that file
// for each request, so keys that expire can be renewed. It is given no chain, which would go on to ask a metadata service.
func s3Keys(getenv func(string) string) (*credentials.Credentials, error) {
	switch id, secret, file := getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY"), getenv("AWS_SHARED_CREDENTIALS_FILE"); {
	case id != "" && secret != "":
		return credentials.NewStaticV4(id, secret, getenv("AWS_SESSION_TOKEN")), nil
	case id == "" && secret == "" && file != "":
		profile := cmp.Or(getenv("AWS_PROFILE"), "default")
		return credentials.New(profileKeys{credentials.NewFileAWSCredentials(file, profile), fmt.Sprintf("the profile %s of %s", profile, file)}), nil
	}
	return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to its keys, or else AWS_SHARED_CREDENTIALS_FILE to a file that has them")
}

// keysPatience is how long a request waits for a profile's keys. Keys that come later serve the next request.
const keysPatience = s3Patience / 3

// profileKeys fails unless a profile gives keys in time. The library would send a request unsigned if
// the profile has none, and a credential_process that hangs would hold every request after the first.
type profileKeys struct {
	from *credentials.Credentials
	name string
}

func (p profileKeys) RetrieveWithCredContext(c *credentials.CredContext) (credentials.Value, error) {
	limit, cancel := context.WithTimeout(context.Background(), keysPatience) // c's context has none
	defer cancel()
	keys, err := unlessStopped(limit.Done(), func() (credentials.Value, error) { return p.from.GetWithContext(c) })
	switch {
	case errors.Is(err, errStopping):
		return keys, fmt.Errorf("%s took too long to give its keys", p.name)
	case err != nil: // not wrapped, since a file of keys that is missing is no missing object
		return keys, fmt.Errorf("%s doesn't give keys: %s", p.name, err.Error())
	case keys.AccessKeyID == "" || keys.SecretAccessKey == "":
		return keys, fmt.Errorf("%s lacks aws_access_key_id and aws_secret_access_key", p.name)
	}
	return keys, nil
}

func (p profileKeys) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

// IsExpired leaves it to from how long keys are kept.
func (profileKeys) IsExpired() bool { return true }
