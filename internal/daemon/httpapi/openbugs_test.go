package httpapi

import (
	"net/http"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestKnownAnOverloadedCheckWithAnEventGets503(t *testing.T) {
	err := api.Errorf(api.CodeOverloaded, "the node is busy")
	if status := checkStatus(err, nil); status != http.StatusTooManyRequests {
		t.Fatalf("without an event, the status is %d", status)
	}
	status := checkStatus(err, &api.Result{Status: api.Unknown, Err: err})
	knownbug.Expect(t, "journal/bugs/replies-that-mislead.md", status == http.StatusServiceUnavailable, "the status is 503, which proxies repeat, and not 429")
}
