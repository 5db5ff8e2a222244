package load

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

func TestOnlyAnOverloadedCheckGets429BesideAnUnknownEvent(t *testing.T) {
	check := &request{events: []event{{id: "e1"}}, questions: make([]history.Question, 1)}
	for code, right := range map[string]int{
		"hot_key": http.StatusTooManyRequests, "overloaded": http.StatusTooManyRequests, "unavailable": http.StatusServiceUnavailable,
	} {
		body := fmt.Appendf(nil, `{"error":{"code":%q},"result":{"id":"e1","status":"unknown"}}`, code)
		for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
			if err := readReply(check, status, body, &history.Call{Writes: make([]history.Write, 1)}); (err == nil) != (status == right) {
				t.Errorf("%s with status %d gave %v", code, status, err)
			}
		}
	}
}
