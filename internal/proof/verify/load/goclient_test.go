package load

import (
	"testing"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/verify/history"
)

func TestAFinalResultIsAPlainRefusalOnlyIfTheEventCannotCount(t *testing.T) {
	for mayCount, want := range map[bool]history.Status{false: history.Rejected, true: history.Unknown} {
		var l Load
		onResult := l.awaitResult(&history.Call{Writes: make([]history.Write, 1)})
		onResult(lately.Result{Status: lately.Rejected, MayCount: mayCount, Err: &lately.Error{Code: lately.CodeTooLate}})
		if got := l.calls[0].Writes[0].Status; got != want {
			t.Errorf("with MayCount %v the record has %s, want %s", mayCount, got, want)
		}
	}
}
