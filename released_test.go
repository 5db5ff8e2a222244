package lately_test

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately"
)

// This file uses every name that the first release documented, as its programs do. It must go on compiling unchanged.

type releasedClient interface {
	Record(context.Context, ...lately.Event) ([]lately.Result, error)
	RecordAsync(context.Context, []lately.Event, func([]lately.Result, error))
	Check(context.Context, lately.Check) (lately.CheckResult, error)
	CheckAsync(context.Context, lately.Check, func(lately.CheckResult, error))
	Import(context.Context, lately.Import) ([]lately.Result, error)
	MarkFilled(context.Context, []string, time.Time) error
	Erase(context.Context, string, ...string) error
	Locate(context.Context, string, ...string) (lately.Location, error)
	Refresh(context.Context) error
	Stats() lately.Stats
	Shards() int
	Addrs() []string
	Close() error
}

type releasedValue interface {
	Kind() lately.ValueKind
	IsAbsent() bool
	Text() string
	Int() int64
	Float() float64
	Bool() bool
	String() string
}

type releasedItems interface {
	Len() int
	All() iter.Seq[lately.Item]
	Scan(func(lately.Item) bool)
}

var (
	_ releasedClient = new(lately.Client)
	_ releasedItems  = lately.Items{}

	_ = []releasedValue{lately.StringValue(""), lately.IntValue(0), lately.FloatValue(0), lately.BoolValue(false), lately.Item{}.Get("")}
	_ = lately.Config{
		Addrs: []string{}, Token: "", TLS: &tls.Config{}, Timeout: time.Second, Gather: time.Second, MaxPendingBytes: 0,
		IdleTimeout: time.Second, DialContext: new(net.Dialer).DialContext,
	}
	_ = lately.Import{Job: "", Chunk: uint64(0), Before: time.Time{}, Only: []string{}, UniqueIDs: true, Events: []lately.Event{}}
	_ = lately.Check{Event: &lately.Event{}, Read: lately.ReadSecondary, Partial: true, Into: []lately.Answer{}, Questions: []lately.Question{{
		Entity: "", Key: "", KeyParts: []string{}, Object: "", Window: time.Hour, Since: time.Time{}, Last: 0, Member: lately.Value{},
		Seen: lately.SeenFirst,
	}}}
	_ = lately.CheckResult{
		Result: &lately.Result{ID: "", Status: lately.Unknown, SavedFor: []string{}, Err: &lately.Error{Code: "", Message: "", Retryable: true, Cause: nil}},
		Answers: []lately.Answer{{
			Value: int64(0), Float: float64(0), Kind: lately.AnswerInt, Time: time.Time{}, Items: lately.Items{}, From: time.Time{},
			Complete: true, Reason: "", Err: &lately.Error{},
			Served: lately.Served{Role: lately.RolePrimary, Node: "", Shard: 0, Epoch: uint64(0), Position: uint64(0), Staleness: time.Second},
		}},
	}
	_ = lately.Item{Time: time.Time{}, Fields: []lately.Field{{Name: "", Value: lately.Value{}}, lately.Float("", 0), lately.Bool("", true)}}
	_ = lately.Location{Shard: 0, Epoch: uint64(0), Primary: "", Secondaries: []string{}}
	_ = lately.Stats{UndeclaredFields: 0, Retries: 0, QuorumReads: 0, Silences: 0, PushedBack: 0, Requests: 0, Flushes: 0, Connections: 0}

	_ = []lately.Status{lately.Saved, lately.Duplicate, lately.Rejected}
	_ = []lately.ReadMode{lately.ReadPrimary}
	_ = []lately.Seen{lately.SeenLast}
	_ = []lately.AnswerKind{lately.AnswerFloat, lately.AnswerItems, lately.AnswerTime, lately.AnswerNone}
	_ = []lately.ValueKind{lately.KindAbsent, lately.KindString, lately.KindInt, lately.KindFloat, lately.KindBool}
	_ = []string{lately.RoleQuorum, lately.RoleSecondary}
	_ = []int{lately.MaxEvents, lately.MaxQuestions, lately.MaxStringBytes}
	_ = []lately.Code{
		lately.CodeInvalid, lately.CodeUnauthenticated, lately.CodeForbidden, lately.CodeTooLarge, lately.CodeOverflow, lately.CodeTooLate,
		lately.CodeTooEarly, lately.CodeIDConflict, lately.CodeOverloaded, lately.CodeUnavailable, lately.CodeNotPrimary, lately.CodeTooStale,
	}
)

func TestValuesCrossThePublicFace(t *testing.T) {
	client, ctx, key := dialOrSkip(t), t.Context(), time.Now().String()
	defer client.Close()
	fields := []lately.Field{lately.String("type", "payment"), lately.Int("amount", 5), lately.String("account_id", key)}
	result, err := client.Check(ctx, lately.Check{
		Event:     &lately.Event{ID: key, Time: time.Now(), Fields: fields},
		Questions: []lately.Question{{Entity: "account", Key: key, Object: "actions"}},
	})
	if err != nil || !result.Result.Status.OK() || result.Result.Status.String() != "saved" {
		t.Fatalf("got %+v, %v", result, err)
	}
	items := slices.Collect(result.Answers[0].Items.All())
	if len(items) != 1 || !slices.Equal(items[0].Fields, fields[:2]) {
		t.Errorf("the items are %+v", items)
	}
	if location, err := client.Locate(ctx, "account", key); err != nil || location.Shard != result.Answers[0].Served.Shard {
		t.Errorf("it was served by %+v, and is at %+v, %v", result.Answers[0].Served, location, err)
	}
	if s := client.Schema(); s.Version != 1 || s.Entity("account").Object("actions").Limit != 50 || s.Field("amount").Type != "int" {
		t.Errorf("the schema is %+v", s)
	}
}

func TestEveryErrorIsOfThePublicType(t *testing.T) {
	client := dialOrSkip(t)
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	event := lately.Event{ID: "e", Time: time.Now(), Fields: []lately.Field{lately.String("card_id", "c")}}
	check := lately.Check{Questions: []lately.Question{{Entity: "card", Key: "c", Object: "spend", Window: time.Hour}}}
	_, err := client.Check(lately.WithOnlyNode(ctx, "nobody"), check)
	if !errors.Is(err, &lately.Error{Code: lately.CodeNotPrimary}) {
		t.Errorf("got %v", err)
	}

	cancel()
	var errs []error
	keep := func(_ any, err error) { errs = append(errs, err) }
	keep(client.Record(ctx, event))
	keep(client.Check(ctx, check))
	client.RecordAsync(ctx, []lately.Event{event}, func(_ []lately.Result, err error) { keep(nil, err) })
	client.CheckAsync(ctx, check, func(_ lately.CheckResult, err error) { keep(nil, err) })
	for i, err := range errs {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("call %d: %v does not say that it was canceled", i, err)
		}
	}
	keep(lately.Dial(ctx, lately.Config{}))
	keep(client.Import(ctx, lately.Import{}))
	keep(client.Locate(ctx, "cart", "c"))
	keep(new(lately.CheckResult).Get("nothing"))
	errs = append(errs, client.Erase(ctx, "cart", "c"), client.MarkFilled(ctx, nil, time.Time{}), client.Refresh(ctx))
	for i, err := range errs {
		if failure, ok := errors.AsType[*lately.Error](err); !ok || failure.Code == "" {
			t.Errorf("call %d: got %#v", i, err)
		}
	}
}
