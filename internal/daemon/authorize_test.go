package daemon

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire"
)

func TestOnlyARevokedWriterMayMarkAndOnlyForTwoMinutes(t *testing.T) {
	revokedAt := time.Now()
	for _, test := range []struct {
		had   string
		after time.Duration
		want  wire.Rights
	}{
		{"write", 119 * time.Second, wire.RightMark},
		{"admin", 0, wire.RightMark},
		{"write", 2 * time.Minute, 0},
		{"write", -time.Hour, 0},
		{"read", 0, 0},
		{"stream", 0, 0},
	} {
		secret, record, err := security.NewToken("shop", test.had)
		if err != nil {
			t.Fatal(err)
		}
		a := &authorizer{credentials: new(security.Credentials)}
		a.setTokens(nil, []shardmap.Revocation{{Token: record, At: revokedAt.UnixMilli()}})
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, wire.Path, nil)
		r.Header.Set("Authorization", "Bearer "+secret)
		if got := a.clientGrant(r, func() time.Time { return revokedAt.Add(test.after) })().Rights; got != test.want || a.rights(r)() != 0 {
			t.Errorf("%+v: a connection has the rights %b, and a call %b", test, got, a.rights(r)())
		}
	}
}
