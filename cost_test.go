package lately_test

import (
	"context"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// Calls whose context has ended do all of their work before they return, so their allocations can be counted exactly.
func TestThePublicFaceAllocatesNothing(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector empties pools at random, which changes the counts")
	}
	public := dialOrSkip(t)
	defer public.Close()
	internal, err := transport.Dial(t.Context(), transport.Config{Addrs: []string{addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer internal.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	events, twins := make([]lately.Event, 3), make([]api.Event, 3)
	got := testing.AllocsPerRun(1000, func() {
		_, _ = public.Record(ctx, events...)
		_, _ = public.Check(ctx, lately.Check{Event: &events[0]})
		public.RecordAsync(ctx, events, func([]lately.Result, error) {})
		public.CheckAsync(ctx, lately.Check{Event: &events[0]}, func(lately.CheckResult, error) {})
		public.Schema()
	})
	want := testing.AllocsPerRun(1000, func() {
		_, _ = internal.Record(ctx, twins...)
		_, _ = internal.Check(ctx, api.Check{Event: &twins[0]})
		internal.RecordAsync(ctx, twins, func([]api.Result, error) {})
		internal.CheckAsync(ctx, api.Check{Event: &twins[0]}, func(api.CheckResult, error) {})
	})
	if got != want {
		t.Errorf("the calls allocate %v times, and the transport's %v", got, want)
	}
}
