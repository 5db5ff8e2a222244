package e2e

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/verify/judge"
	"github.com/latelydb/lately/internal/wire/api"
)

// judgedErasure is that of one of the load's cards.
type judgedErasure struct {
	history.Span
	cutoff int64
}

// judgedErasures are by card. The judge knows no erasure, so the test gives it two records, which together have every answer but
// those about a card while its command ran.
type judgedErasures map[string]judgedErasure

func (erasures judgedErasures) cover(e *history.Event) bool {
	return e.TimeMs <= erasures[e.Card].cutoff
}

// judgeWrites wants just the erased events rejected. Those may count for their other entities, so it makes their outcomes unknown.
func (erasures judgedErasures) judgeWrites(t *testing.T, record *history.History) {
	const clockTolerance = 3 * time.Second // the judge's
	isLateAt := func(e *history.Event, at history.Instant) bool {
		return record.WallMs(at)-e.TimeMs > api.MaxLateness.Milliseconds()
	}
	wasOnTime := map[int]bool{} // at some try, so that its card may have saved it
	for _, call := range record.Calls {
		for _, w := range call.Writes {
			wasOnTime[w.Event] = wasOnTime[w.Event] || !isLateAt(&record.Events[w.Event], call.Start-clockTolerance)
		}
	}
	for c := range record.Calls {
		call := &record.Calls[c]
		for i := range call.Writes {
			w := &call.Writes[i]
			e := &record.Events[w.Event]
			isWrong := w.Code == "erased" && !erasures.cover(e) || w.Status == history.Saved && erasures.cover(e) && call.Start > erasures[e.Card].End
			if isWrong && w.Variant == history.Unaltered {
				t.Errorf("%+v got %+v, beside the erasure %+v", *e, *w, erasures[e.Card])
			}
			// A result has one code. If the event was too late for another entity, that may hide its card's "erased".
			becameLate := wasOnTime[w.Event] && isLateAt(e, call.End+clockTolerance)
			mayHideErased := w.Code == "too_late" && becameLate && erasures.cover(e) && call.End >= erasures[e.Card].Start && !slices.Contains(w.SavedFor, history.Card)
			if _, isErased := erasures[e.Card]; isErased && (w.Code == "erased" || mayHideErased) {
				w.Status, w.Code, w.SavedFor = history.Unknown, "overloaded", nil
			}
		}
		if call.Failure == "erased" {
			call.Failure = "overloaded"
		}
	}
}

// split returns the record as if nothing were erased, with the answers that no erasure concerns. In the second record the erased
// events belong to other cards, and the answers are those about the erased cards afterwards, also as members of sets.
func (erasures judgedErasures) split(record *history.History) (unconcerned, afterwards history.History, readBack map[string]bool) {
	unconcerned, afterwards, readBack = *record, *record, map[string]bool{}
	unconcerned.Calls, afterwards.Calls, afterwards.Events = slices.Clone(record.Calls), slices.Clone(record.Calls), slices.Clone(record.Events)
	for i := range afterwards.Events {
		if e := &afterwards.Events[i]; erasures.cover(e) {
			e.Card += " before its erasure"
		}
	}
	var imports []history.Span
	for _, call := range record.Calls {
		if call.Via == "import" {
			imports = append(imports, history.Span{Start: call.Start, End: call.End})
		}
	}
	for c, call := range record.Calls {
		unconcerned.Calls[c].Reads, afterwards.Calls[c].Reads = nil, nil
		for _, read := range call.Reads {
			card := read.Member
			if read.Entity == history.Card {
				card = read.Key
			}
			switch erasure, isErased := erasures[card]; {
			case !isErased || call.End < erasure.Start:
				unconcerned.Calls[c].Reads = append(unconcerned.Calls[c].Reads, read)
			case call.Start-time.Duration(read.StalenessMs)*time.Millisecond > erasure.End:
				// An import flags a card for its erased rows too, which this record gives to another card. The value is still judged.
				read.Incomplete = read.Incomplete && !overlaps(imports, &call, &read)
				afterwards.Calls[c].Reads = append(afterwards.Calls[c].Reads, read)
				if call.Purpose == history.Audit && read.Entity == history.Card {
					readBack[read.Key] = true
				}
			}
		}
	}
	return unconcerned, afterwards, readBack
}

// busiestCards returns an export's cards, in falling order of their events.
func busiestCards(export []byte) []string {
	events := map[string]int{}
	for _, match := range regexp.MustCompile(`"card_id":"([^"]+)"`).FindAllSubmatch(export, -1) {
		events[string(match[1])]++
	}
	return slices.SortedFunc(maps.Keys(events), func(a, b string) int { return events[b] - events[a] })
}

func TestAJudgedLoadThroughErasuresOfItsBusiestCards(t *testing.T) {
	t.Parallel()
	r := startJudgedRun(t)
	export, path := r.export(50 * time.Minute)
	r.traffic.RecordImport(export, r.timed("import", "--unique-ids", path))
	erasures := judgedErasures{}
	for _, card := range busiestCards(export.JSON)[:3] {
		r.besideFault(func() {
			start := r.traffic.Now()
			asOf := regexp.MustCompile(`as of ([^\s,]+)`).FindStringSubmatch(r.insist("erase", "card", card, "--now"))[1]
			erasures[card] = judgedErasure{history.Span{Start: start, End: r.traffic.Now()}, valueOf(time.Parse(time.RFC3339, asOf)).UnixMilli()}
		})
	}
	r.importTwice(30 * time.Minute)

	ctx, cancel := context.WithTimeout(t.Context(), 2*stepTimeout)
	defer cancel()
	record := r.finish(ctx)
	erasures.judgeWrites(t, record)
	unconcerned, afterwards, readBack := erasures.split(record)
	// Each record lacks the other's final reads, which the judge counts against recovery.
	if report := judge.Judge(&unconcerned); report.Violations() != len(erasures) || report.Verdicts[judge.Recovers].Violations != len(erasures) {
		t.Errorf("the erasures harmed other answers:\n%s", report)
	}
	if report := judge.Judge(&afterwards); report.Violations() != report.Verdicts[judge.Recovers].Violations || len(readBack) != len(erasures) {
		t.Errorf("%d erased cards were read back, and their answers gave:\n%s", len(readBack), report)
	}
}
