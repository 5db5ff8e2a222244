package httpapi

import (
	"net/http"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

// Proxies repeat a 503, and the clients pause only after a 429.
func TestACheckThatFailsInAnOverloadGets429WhateverBecomesOfItsEvent(t *testing.T) {
	for code, want := range map[api.Code]int{
		api.CodeOverloaded: http.StatusTooManyRequests, api.CodeHotKey: http.StatusTooManyRequests, api.CodeUnavailable: http.StatusServiceUnavailable,
	} {
		err := api.Errorf(code, "no answer")
		for _, result := range []*api.Result{nil, {Status: api.Saved}, {Status: api.Unknown, Err: err}} {
			if got := checkStatus(err, result); got != want {
				t.Errorf("%v with the result %+v got the status %d, want %d", code, result, got, want)
			}
		}
	}
}
