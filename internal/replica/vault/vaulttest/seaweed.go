package vaulttest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// SeaweedFS runs a real S3 server on loopback until the test ends, with one bucket, which is named vaults.
// It gives the parameters that point a location at it. The program weed must be on PATH.
func SeaweedFS(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, KeyID, KeySecret)
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	// On a loopback address of its own, no other test can take a port between its choice and its use.
	host := fmt.Sprintf("127.83.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	args := []string{
		"server", "-s3", "-dir=.", "-s3.config=s3.json", "-ip=" + host, "-master.telemetry=false", "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=512", "-volume.max=32", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	ports := freePorts(t, host, 8)
	parts := []string{"s3", "master", "volume", "filer"}
	for i, part := range parts {
		args = append(args, "-"+part+".port="+ports[2*i], "-"+part+".port.grpc="+ports[2*i+1])
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	weed := exec.CommandContext(t.Context(), "weed", args...)
	weed.Dir, weed.Env, weed.Stdout, weed.Stderr = dir, []string{"HOME=" + dir}, log, log
	if err := weed.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = weed.Wait() // the test's context has killed it
		for i, part := range parts {
			_ = os.Remove("/tmp/seaweedfs-" + part + "-grpc-" + ports[2*i+1] + ".sock") // no flag moves these
		}
	})

	address := net.JoinHostPort(host, ports[0])
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(KeyID, KeySecret, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if err = client.MakeBucket(t.Context(), "vaults", minio.MakeBucketOptions{}); err == nil {
			break
		}
		if time.Now().After(deadline) {
			said, _ := os.ReadFile(log.Name())
			t.Fatalf("SeaweedFS did not start: %v\n%s", err, said)
		}
	}
	// A new server may take one write, and then holds the next until it is some 17 s old. Tests are to begin with a healthy store.
	const probe = "ready"
	for range 2 {
		if _, err := client.PutObject(t.Context(), "vaults", probe, strings.NewReader(probe), int64(len(probe)), minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}
	if err := client.RemoveObject(t.Context(), "vaults", probe, minio.RemoveObjectOptions{}); err != nil {
		t.Fatal(err)
	}
	return "?endpoint=http://" + address
}

func freePorts(t testing.TB, host string, count int) (ports []string) {
	for range count {
		listener, err := net.Listen("tcp", host+":0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close() // all stay open until the last is chosen, so that they differ
		ports = append(ports, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	}
	return ports
}
