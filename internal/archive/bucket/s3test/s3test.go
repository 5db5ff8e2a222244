// Package s3test runs a real S3 server, SeaweedFS, on loopback for a test.
//
// Importing it gives the process, and so its children, static credentials for that server, and keeps AWS's library from asking a
// metadata address for others.
package s3test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/subprocess"
	"github.com/latelydb/lately/internal/wire/retry"
)

const keyID, secret, bucketName = "lately-test", "lately-test-secret", "lately"

func init() {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": keyID, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
}

// Server has one empty bucket.
type Server struct{ endpoint *url.URL }

// Start skips the test if it is short, or if SeaweedFS is not installed outside CI.
func Start(t testing.TB) *Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); testing.Short() || err != nil && os.Getenv("CI") == "" {
		t.Skip("this test is slow, and needs SeaweedFS's weed on the PATH")
	}
	weed := dev.Child(t.Context(), "weed", "server", "-dir=.", "-ip=127.0.0.1", "-s3", "-master.telemetry=false", "-master.peers=none",
		"-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-volume.max=64", "-volume.minFreeSpace=0")
	s := new(Server)
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		port, err := dev.FreePort()
		if err != nil {
			t.Fatal(err)
		}
		socket := fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", strings.Split(flag, ".")[0], port)
		t.Cleanup(func() { _ = os.Remove(socket) }) // weed leaves one for each gRPC port
		weed.Args, s.endpoint = append(weed.Args, fmt.Sprintf("-%s=%d", flag, port)), &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port)}
	}
	weed.Dir = t.TempDir()
	log, err := os.Create(filepath.Join(weed.Dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	weed.Stdout, weed.Stderr, weed.Env = log, log, append(os.Environ(), "TMPDIR="+weed.Dir)
	ended, err := subprocess.Start(weed, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := <-ended; t.Failed() { // the test's end kills it
			text, _ := os.ReadFile(log.Name())
			t.Logf("SeaweedFS ended: %v\n%s", err, text)
		}
	})
	if err := s.awaitBucket(t.Context()); err != nil {
		t.Fatalf("SeaweedFS didn't start: %v", err)
	}
	return s
}

func (s *Server) client() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: new(s.endpoint.String()), UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(keyID, secret, ""),
	})
}

// KeepVersions turns the bucket's versioning on.
func (s *Server) KeepVersions(ctx context.Context) error {
	enabled := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
	_, err := s.client().PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: new(bucketName), VersioningConfiguration: enabled})
	return err
}

// Versions gives the key of each version under a prefix, of the first 1,000, and leaves out the markers of deletions.
func (s *Server) Versions(ctx context.Context, prefix string) (keys []string, _ error) {
	page, err := s.client().ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: new(bucketName), Prefix: &prefix})
	if err != nil {
		return nil, err
	}
	for _, version := range page.Versions {
		keys = append(keys, *version.Key)
	}
	return keys, nil
}

func (s *Server) awaitBucket(ctx context.Context) error {
	client := s.client()
	return retry.Every(100*time.Millisecond, retry.NeverFinal).Within(ctx, 2*time.Minute, func(ctx context.Context) error {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucketName)}) // the write shows whether it exists
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucketName), Key: new("ready"), Body: strings.NewReader("ready")})
		return err
	})
}

// Location returns the URL of a prefix in the bucket.
func (s *Server) Location(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", bucketName, prefix, s.endpoint)
}

// BeyondCut is the environment variable of a process for which a cut Route still works.
const BeyondCut = "AWS_SDK_UA_APP_ID=" + beyondCutApp

const beyondCutApp = "beyond-the-cut"

// Route is another way to a Server, which a test can cut.
type Route struct {
	Server
	IsCut    atomic.Bool
	Requests atomic.Int64
	Delay    atomic.Int64 // of each request, as a time.Duration
}

// NewRoute returns a route that lasts as long as the test.
func (s *Server) NewRoute(t testing.TB) *Route {
	route, forward := new(Route), httputil.NewSingleHostReverseProxy(s.endpoint)
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if route.Requests.Add(1); route.IsCut.Load() && !strings.Contains(r.UserAgent(), beyondCutApp) {
			panic(http.ErrAbortHandler)
		}
		time.Sleep(time.Duration(route.Delay.Load()))
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	route.endpoint = &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}
	return route
}
