package kafkaflags

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/sasl"
)

func mechanismOf(t *testing.T, args ...string) (sasl.Mechanism, error) {
	var s saslFlags
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	s.add(flags)
	if err := flags.Parse(args); err != nil {
		t.Fatal(err)
	}
	return s.mechanism()
}

// wantLogin checks what a new connection sends to its broker, or why it can't.
func wantLogin(t *testing.T, mechanism sasl.Mechanism, want string) {
	t.Helper()
	_, message, err := mechanism.Authenticate(t.Context(), "127.0.0.1:9092")
	if got := fmt.Sprintf("%s %v", message, err); !strings.Contains(got, want) || strings.Contains(got, "sesame") {
		t.Errorf("the login is %q; want %q, and no secret", got, want)
	}
}

func TestATokenIsKeptUntilItIsAboutToExpire(t *testing.T) {
	var calls atomic.Int64
	replies := []string{`{"access_token": "undated"}`, `{"access_token": "brief", "expires_in": 1}`, `{"error": "temporarily_unavailable"}`, `{"access_token": "long", "expires_in": 3600}`}
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, secret, _ := r.BasicAuth(); user != "lately" || secret != "sesame" || r.FormValue("scope") != "a b" || r.FormValue("grant_type") != "client_credentials" {
			t.Errorf("%s:%s asked for %v", user, secret, r.Form)
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, replies[(calls.Add(1)-1)%4])
	}))
	defer endpoint.Close()
	t.Setenv("LATELY_SASL_PASSWORD", "sesame")
	mechanism, err := mechanismOf(t, "--sasl=oauthbearer", "--sasl-user=lately", "--oauth-scope=a,b", "--oauth-token-url", endpoint.URL)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"Bearer undated", "Bearer brief", "temporarily_unavailable", "Bearer long", "Bearer long"} {
		wantLogin(t, mechanism, want)
	}
}

func TestATokenFileIsReadForEachLogin(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	mechanism, err := mechanismOf(t, "--sasl=oauthbearer", "--oauth-token-file", path)
	if err != nil {
		t.Fatal(err)
	}
	wantLogin(t, mechanism, "no such file")
	for _, token := range []string{"first", "second"} {
		if err := os.WriteFile(path, []byte(token+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		wantLogin(t, mechanism, "Bearer "+token+"\x01")
	}
}

func TestFlagsThatDoNotFitTheMechanismAreRefused(t *testing.T) {
	t.Setenv("LATELY_SASL_PASSWORD", "")
	for _, args := range []string{
		"--sasl gssapi", "--sasl plain --sasl-user u", "--sasl-user u", "--oauth-token-file f", "--sasl aws-msk-iam --sasl-user u",
		"--sasl oauthbearer", "--sasl oauthbearer --oauth-token-file f --oauth-token-url u", "--sasl oauthbearer --oauth-token-url u --sasl-user u",
	} {
		if _, err := mechanismOf(t, strings.Fields(args)...); err == nil {
			t.Errorf("%s was accepted", args)
		}
	}
}
