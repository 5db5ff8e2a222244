package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

const profileSchema = `
fields: {account_id: string, segment: string, score: float}
entities: {account: {key: account_id, objects: {profile: {table: {fields: [segment, score]}}}}}
`

const profileRows = 5_000_000

func accountKey(i int) string { return fmt.Sprintf("acct-%010d", i) }

// BenchmarkLoadingATable loads a CSV file into three nodes, first as a new table and then over it, beside 1,000 checks a second.
func BenchmarkLoadingATable(b *testing.B) {
	text := bytes.NewBufferString("account_id,segment,score\n")
	for i := range profileRows {
		fmt.Fprintf(text, "%s,%s,0.%04d\n", accountKey(i), []string{"retail", "business", "vip"}[i%3], i%9973)
	}
	path := filepath.Join(b.TempDir(), "profiles.csv")
	must(b, os.WriteFile(path, text.Bytes(), 0o600))
	for b.Loop() {
		c := devtest.Start(b, dev.Options{Schema: []byte(profileSchema)})
		client, err := lately.Dial(b.Context(), lately.Config{Addrs: c.Addrs(), Timeout: waitTimeout})
		must(b, err)
		for _, name := range []string{"first", "again"} {
			stop, began := checkSteadily(b, client), time.Now()
			out, err := c.Command(b.Context(), "load", "account.profile", path, "--replace", "--addr", c.Addrs()[0]).CombinedOutput()
			b.ReportMetric(profileRows/time.Since(began).Seconds(), name+"-rows/s")
			took := stop()
			if err != nil {
				b.Fatalf("%v: %s", err, out)
			}
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, name+"-p99-ms")
		}
		must(b, errors.Join(client.Close(), c.Destroy()))
	}
}

// checkSteadily asks for a random row each millisecond, whatever has become of earlier checks. stop returns their times in order.
func checkSteadily(b *testing.B, client *lately.Client) (stop func() []time.Duration) {
	ctx, cancel := context.WithCancel(b.Context())
	var (
		running sync.WaitGroup
		mu      sync.Mutex
		took    []time.Duration
	)
	running.Go(func() {
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Millisecond) {
			time.Sleep(time.Until(due))
			since := due
			running.Go(func() {
				question := lately.Question{Entity: "account", Key: accountKey(rand.IntN(profileRows)), Object: "profile"}
				if _, err := client.Check(b.Context(), lately.Check{Questions: []lately.Question{question}}); err != nil {
					b.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(since))
			})
		}
	})
	return func() []time.Duration {
		cancel()
		running.Wait()
		slices.Sort(took)
		return took
	}
}
