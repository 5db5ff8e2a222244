package consume

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// assignedAt returns a feed with one partition, of one shard, that has been read up to an offset.
func assignedAt(offset int64) (*Feed, *partition) {
	p := &partition{read: codec.Position{Offset: offset}, earlier: offsetRange{0, offset}, queues: []queue{{taken: offset}}, conflicts: map[int64]conflicted{}}
	f := &Feed{Log: slog.New(slog.DiscardHandler), partitions: []*partition{p}}
	f.recall = func(context.Context, map[int32]offsetRange, func(*Reader, *kgo.Record)) (int64, error) { return 0, nil }
	return f, p
}

// readPattern reads a record of some time for each letter: x is invalid, s is skipped, and any other is an event.
func readPattern(t *testing.T, f *Feed, p *partition, pattern string, at int64) {
	t.Helper()
	read := p.read
	var rejections []Rejection
	for _, kind := range pattern {
		if kind == 'x' {
			e := &event{number: p.numbered, before: codec.Position{Clock: at}}
			rejections = append(rejections, Rejection{Record: &kgo.Record{Offset: read.Offset}, Err: api.Errorf(api.CodeInvalid, "broken"), event: e, rowsTime: at})
		}
		if kind != 's' {
			p.numbered++
		}
		read.Offset++
	}
	if err := f.flagRejections(t.Context(), p, rejections); err != nil {
		t.Fatal(err)
	}
	f.enqueue(p, read, nil)
}

func TestAHandoverContinuesTheCountOfARun(t *testing.T) {
	const before, after = 1799100000000, 1799100000000 + 60*minuteMillis
	times := func(n int, pattern string) string { return string(slices.Repeat([]byte(pattern), n)) }
	for name, c := range map[string]struct {
		first, second string
		shift         int64 // of the offset at which the second consumer resumes
		cluster       string
		want          codec.Period
	}{
		"nine and one":                         {first: times(9, "x"), second: "x", want: lostSince(before)},
		"eight and one":                        {first: times(8, "x"), second: "x"},
		"ten among 100":                        {first: times(9, "x") + times(45, "."), second: times(45, ".") + "x", want: lostSince(before)},
		"ten among 101":                        {first: times(9, "x") + times(45, "."), second: times(46, ".") + "x"},
		"skipped records between":              {first: times(9, "x") + times(500, "s"), second: "x", want: lostSince(before)},
		"a trickle":                            {first: times(50, "x..........."), second: times(50, "x...........")},
		"a marked run, perhaps repaired":       {first: times(10, "x"), second: "x", want: lostSince(after)},
		"a mark that no shard has":             {first: times(10, "x"), shift: -1, second: "xx", want: lostSince(before)},
		"records that are read again":          {first: times(9, "x"), shift: -5, second: times(5, "x")},
		"events after the last commit":         {first: times(9, "x"), shift: 91, second: "x"},
		"another cluster had the group before": {first: times(9, "x"), second: "x", cluster: "other"},
	} {
		f, p := assignedAt(0)
		readPattern(t, f, p, c.first, before)
		metadata := f.handovers(c.cluster)[0]
		// A consumer that reads nothing passes the handover on.
		for range 2 {
			f, p = assignedAt(int64(len(c.first)) + c.shift)
			f.takeOver(p, "", metadata)
			metadata = f.handovers("")[0]
		}
		readPattern(t, f, p, c.second, after)
		if got := p.queues[0].lost; got != c.want {
			t.Errorf("%s: marked %v, want %v", name, got, c.want)
		}
	}
}
