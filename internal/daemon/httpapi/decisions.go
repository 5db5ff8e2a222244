package httpapi

import (
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// logDecision follows the reply, so that the caller doesn't wait for it.
func (x *exchange) logDecision(check *api.Check, checked *api.CheckResult, err *api.Error) {
	if x.h.options.Decisions == nil || check.Name == "" {
		return
	}
	x.h.options.Decisions.Add(x.out.Decision(&apijson.Decision{Check: check, Checked: checked, Err: err, Schema: x.client.Schema(), RequestID: x.r.Header.Get(requestIDHeader)}))
}
