package transport_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestACheckSavesAfterThoughItsContextHasEnded(t *testing.T) {
	client := dialReal(t, devtest.Start(t, dev.Options{Shards: 12, Schema: []byte(schemaWithSeen)}))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	expired, cancel := context.WithTimeout(t.Context(), -1)
	defer cancel()
	calls := map[string]func(context.Context, api.Check) (api.CheckResult, error){
		"blocking": client.Check,
		"async": func(ctx context.Context, check api.Check) (result api.CheckResult, err error) {
			done := make(chan struct{})
			client.CheckAsync(ctx, check, func(r api.CheckResult, e error) { result, err = r, e; close(done) })
			<-done
			return result, err
		},
	}
	for way, call := range calls {
		for _, ctx := range []context.Context{canceled, expired} {
			for _, named := range []bool{false, true} {
				card := fmt.Sprint(way, ", ", ctx.Err(), ", named: ", named)
				t.Run(card, func(t *testing.T) {
					check, results := savingAfter(attempt("e1", card, api.String("merchant_id", card)), card)
					if named {
						check.Name, check.Questions = "checkout", nil
					}
					result, err := call(ctx, check)
					if !errors.Is(err, ctx.Err()) || result.Result.Status != api.Unknown {
						t.Errorf("the check gave %+v, %v", result.Result, err)
					}
					wantResults(t, []api.Result{<-results}, "saved")
					wantAttempts(t, client, card, 1)
				})
			}
		}
	}
	t.Run("an invalid question saves nothing", func(t *testing.T) {
		check, results := savingAfter(attempt("e1", "c1"), "c1")
		check.Questions[0].Object = "unheard_of"
		if _, err := client.Check(canceled, check); err == nil {
			t.Error("the check succeeded")
		}
		wantResults(t, []api.Result{<-results}, "rejected invalid")
		wantAttempts(t, client, "c1", 0)
	})
}

func TestACheckSavesAfterThoughItEndsBeforeItHasTheSchema(t *testing.T) {
	t.Parallel()
	f, client := startWithSchema(t, withCheckout)
	f.evolve(t, strings.Replace(withCheckout, "checkout:", "renamed:", 1))()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	check, results := savingAfter(attempt("e1", "c1"), "c1")
	check.Name, check.Questions = "renamed", nil
	if _, err := client.Check(ctx, check); !errors.Is(err, context.Canceled) {
		t.Errorf("the check gave %v", err)
	}
	check.Event.Fields[0] = api.Field{} // the event is the caller's again
	wantResults(t, []api.Result{<-results}, "saved")
	wantAttempts(t, client, "c1", 1)
}
