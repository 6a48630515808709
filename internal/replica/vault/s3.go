package vault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"meridian.example/meridian/internal/base/disk"
)

const (
	// A request to a bucket fails once it has taken s3Patience, plus the time that its bytes need at s3SlowestRate.
	// A vault is on the outpost's side of the long links, so a server that is slower than that is taken to be stuck.
	s3Patience    = 15 * time.Second
	s3SlowestRate = 128 << 10
	// s3Attempts gets over one dropped connection or busy answer. A replica reports longer trouble, and a command waits it out (patient.go).
	s3Attempts = 3
)

// bucket is a Store under a prefix of an S3 bucket.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty, or ends with a slash.
	prefix   string
	patience time.Duration
	// plain is set once the server has said that it has no conditional writes.
	plain atomic.Bool
}

// Bucket is the store at s3://bucket/prefix. The server and the region come from the URL's parameters
// endpoint and region, or else from the environment, as the keys always do. Nothing has a default
// that could reach a server which the operator has not named.
func Bucket(location string, getenv func(string) string) (Store, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.User != nil || u.Fragment != "" || s3utils.CheckValidBucketName(u.Host) != nil || u.Port() != "" {
		// The location is not repeated, since it may have a password in it.
		return nil, errors.New("write a bucket as s3://bucket/prefix, or s3://bucket/prefix?endpoint=https://host:port&region=name")
	}
	b := &bucket{name: u.Host, patience: s3Patience}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		b.prefix = prefix + "/"
	}
	if b.client, err = s3Client(u.RawQuery, getenv, s3Transport); err != nil {
		return nil, fmt.Errorf("%s: %w", b, err)
	}
	return b, nil
}

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

var errStuck = errors.New("took too long to answer")

// request runs do until it has been stuck for too long. do calls allow before it moves bytes, and whenever it has got further.
func (b *bucket) request(what string, do func(ctx context.Context, allow func(bytes int64)) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	timer := time.AfterFunc(b.patience, cancel)
	defer timer.Stop()
	err := do(ctx, func(bytes int64) { timer.Reset(b.patience + time.Duration(bytes)*time.Second/s3SlowestRate) })
	switch code := minio.ToErrorResponse(err).Code; {
	case ctx.Err() != nil: // also without an error, since a listing that is cancelled just ends
		return silentError{fmt.Errorf("%s in %s: %s %w", what, b, b.client.EndpointURL(), errStuck)}
	case err == nil:
		return nil
	case code == minio.NoSuchBucket:
		return fmt.Errorf("%w is at %s: %s has no such bucket", ErrMissing, b, b.client.EndpointURL())
	case code == minio.NoSuchKey:
		err = os.ErrNotExist
	}
	return fmt.Errorf("%s in %s: %w", what, b, markIfMayPass(err))
}

// Put asks the server to keep an object that it has. Some servers ignore or refuse that, and nothing rests on it.
func (b *bucket) Put(name string, data []byte) error {
	for conflicts := 0; ; {
		plain := b.plain.Load()
		err := b.put(name, data, plain)
		switch refusal, _ := errors.AsType[minio.ErrorResponse](err); {
		case refusal.StatusCode == http.StatusNotImplemented && !plain:
			b.plain.Store(true)
		case refusal.StatusCode == http.StatusConflict && conflicts < s3Attempts-1:
			// Another call for the name was under way, such as an earlier attempt. S3 asks for a retry, which the client doesn't make.
			conflicts++
			time.Sleep(time.Duration(conflicts) * minio.DefaultRetryUnit)
		case errors.Is(err, os.ErrExist):
			return nil
		default:
			return err
		}
	}
}

func (b *bucket) Create(name string, data []byte) error { return b.put(name, data, false) }

func (b *bucket) put(name string, data []byte, plain bool) error {
	// A multipart upload drops the condition, and leaves its parts behind if the process dies.
	// The server checks the MD5, so the body needs no signature in chunks, which not every server reads.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	if !plain {
		options.SetMatchETagExcept("*")
	}
	return b.request("write "+name, func(ctx context.Context, allow func(int64)) error {
		allow(int64(len(data)))
		// net/http may go on reading a body after its request has failed, so it gets a copy.
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(bytes.Clone(data)), int64(len(data)), options)
		if minio.ToErrorResponse(err).Code == minio.PreconditionFailed {
			return os.ErrExist
		}
		return err
	})
}

// errCut says that an answer ended early. The client repeats a request only until its answer begins.
var errCut = errors.New("the answer was cut off")

func (b *bucket) Get(name string) ([]byte, error) {
	return getOrBlame(name, b.getWhole, func(err error) bool {
		refusal, _ := errors.AsType[minio.ErrorResponse](err)
		return refusal.StatusCode == http.StatusInternalServerError || errors.As(err, new(silentError)) && !errors.Is(err, errStuck)
	})
}

func (b *bucket) getWhole(name string) (data []byte, err error) {
	for range s3Attempts {
		if data, err = b.get(name); !errors.Is(err, errCut) {
			break
		}
	}
	return data, err
}

func (b *bucket) get(name string) ([]byte, error) {
	var data bytes.Buffer
	err := b.request("read "+name, func(ctx context.Context, allow func(int64)) error {
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		data.Grow(int(min(info.Size, maxObject)) + bytes.MinRead) // the size is -1 if the answer comes in chunks
		for data.Len() <= maxObject {
			allow(s3SlowestRate)
			if _, err := io.CopyN(&data, body, s3SlowestRate); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return fmt.Errorf("%w: %w", errCut, err)
			}
		}
		return disk.Corruptf("it is larger than any object")
	})
	if err != nil {
		return nil, err
	}
	return data.Bytes(), nil
}

// Probe reads a byte, since the answer to a HEAD has no body to tell a missing object from a proxy's 404.
func (b *bucket) Probe(name string) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(0, 0); err != nil {
		return err
	}
	return b.request("read "+name, func(ctx context.Context, _ func(int64)) error {
		body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
		if err != nil {
			return err
		}
		_, _ = io.CopyN(io.Discard, body, 2) // to its end, so that the connection is kept
		return body.Close()
	})
}

func (b *bucket) List(prefix, after string, progress func()) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, FetchOwner: new(false)}
	if after > prefix {
		options.StartAfter = b.prefix + after
	}
	err = b.request("list "+prefix, func(ctx context.Context, allow func(int64)) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				return object.Err
			}
			allow(0)
			progress()
			if name := strings.TrimPrefix(object.Key, b.prefix); name > after && !strings.HasSuffix(name, "/") {
				names = append(names, name)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names) // some servers list in no order
	return names, nil
}

func (b *bucket) Delete(name string) error {
	err := b.request("delete "+name, func(ctx context.Context, _ func(int64)) error {
		return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
