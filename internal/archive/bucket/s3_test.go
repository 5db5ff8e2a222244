package bucket_test

import (
	"crypto/md5" //nolint:gosec // the protocol names it
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
)

func TestADeletionHasAnMD5AndSignsNoEncoding(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // a short one has another sum
		sum := md5.Sum(body)          //nolint:gosec // the protocol names it
		if got := r.Header.Get("Content-MD5"); got != base64.StdEncoding.EncodeToString(sum[:]) {
			t.Errorf("the request's Content-MD5 is %q", got)
		}
		if signed := r.Header.Get("Authorization"); !strings.Contains(signed, "host") || strings.Contains(signed, "accept-encoding") || r.Header.Get("Accept-Encoding") != "identity" {
			t.Errorf("the request accepts %q, and is signed with %q", r.Header.Get("Accept-Encoding"), signed)
		}
		if r.Header.Get("Amz-Sdk-Request") == "attempt=1; max=3" { // a second try is signed again
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "<DeleteResult/>")
	}))
	defer server.Close()
	b, err := bucket.Open(t.Context(), "s3://b/p?endpoint="+server.URL)
	must(t, err)
	must(t, b.Delete(t.Context(), []string{"x"}))
}

func TestAStoreThatKeepsVersionsWithoutMarkersFailsThePurge(t *testing.T) {
	t.Parallel()
	for status, fails := range map[string]bool{"Enabled": true, "Suspended": false, "denied": false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !r.URL.Query().Has("versioning"):
				_, _ = io.WriteString(w, "<DeleteResult><Deleted><Key>p/x</Key></Deleted></DeleteResult>")
			case status == "denied":
				w.WriteHeader(http.StatusForbidden)
			default:
				_, _ = io.WriteString(w, "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
			}
		}))
		b, err := bucket.Open(t.Context(), "s3://b/p?endpoint="+server.URL)
		must(t, err)
		must(t, b.Delete(t.Context(), []string{"x"}))
		for range 2 {
			if err := bucket.Purge(t.Context(), b, func(string) bool { return true }, time.Now(), time.Minute); (err != nil) != fails {
				t.Errorf("with the versioning %s, the purge gives %v", status, err)
			}
		}
		server.Close()
	}
}
