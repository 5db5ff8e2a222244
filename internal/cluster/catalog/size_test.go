package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestJobsCannotOutgrowACheckpoint(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	s := &State{current: firstMap(t)}
	s.current.Rules = codec.RulesV2
	for n := 0; ; n++ {
		_, err := s.recordJob(Job{Name: fmt.Sprint(strings.Repeat("<", 1000), n)}, 0)
		if err != nil && err.Code != api.CodeTooLarge {
			t.Fatal(err)
		}
		if err != nil {
			break
		}
	}
	if size := len(s.Marshal()); size > checkpoint.MaxPageBytes*3/4 {
		t.Fatalf("a full catalog takes %d bytes", size)
	}
}

func TestHourlyImportsNeverFillTheCatalog(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	s := &State{current: firstMap(t)}
	s.current.Rules = codec.RulesV2
	const hours = 20_000
	at := func(hour int) int64 { return stamp + int64(hour)*time.Hour.Milliseconds() }
	for hour := range hours {
		if _, err := s.recordJob(Job{Name: fmt.Sprint(hour), Note: make([]byte, 3600), ShortNote: 150}, at(hour)); err != nil {
			t.Fatalf("after %d hours: %v", hour, err)
		}
	}
	if oldest := s.jobs[0].Recorded.UnixMilli(); oldest > at(hours)-s.current.Schema.LongestWindow() || len(s.jobs) > 3000 {
		t.Errorf("%d jobs are left, from %v on", len(s.jobs), s.jobs[0].Recorded)
	}
}

func TestWhatIsTrimmedFromOldJobs(t *testing.T) {
	for rules, want := range map[codec.Rules]string{
		codec.RulesV1: "expired:note, later cut-off:note, whole:note, short:note",
		codec.RulesV2: "later cut-off:note, whole:note, short:no",
	} {
		s, note := &State{current: firstMap(t)}, []byte("note")
		s.current.Rules = rules
		later := stamp + s.current.Schema.LongestWindow() + 2*api.Day.Milliseconds()
		record := func(job Job, at int64) {
			if _, err := s.recordJob(job, at); err != nil {
				t.Fatal(err)
			}
		}
		record(Job{Name: "expired", Note: note}, stamp)
		record(Job{Name: "later cut-off", Note: note, Before: time.UnixMilli(later)}, stamp)
		record(Job{Name: "whole", Note: note, Before: time.UnixMilli(stamp)}, later)
		record(Job{Name: "short", Note: note, ShortNote: 2}, later)
		for n := range wholeJobBytes/MaxNoteBytes + 1 {
			record(Job{Name: fmt.Sprint(n), Note: make([]byte, MaxNoteBytes)}, later)
		}
		var got []string
		for _, job := range s.jobs {
			if len(job.Note) <= len(note) {
				got = append(got, job.Name+":"+string(job.Note))
			}
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("under rules %d the catalog has %q", rules, got)
		}
	}
}

// A backup's records can pass the limit even for repairs, since the backup adds its mark of a recovery.
func TestAClosedCatalogTakesAllRecordsOfAFullOne(t *testing.T) {
	for _, restoring := range []bool{true, false} {
		s, note := &State{current: firstMap(t)}, make([]byte, MaxNoteBytes)
		s.current.Rules, s.current.Restoring = codec.RulesV7, restoring
		var err *api.Error
		for n := range (maxJobBytes+repairJobBytes)/MaxNoteBytes + 2 {
			_, err = s.recordJob(Job{Name: fmt.Sprint(n), Note: note, Repair: true}, stamp)
		}
		if (err == nil) != restoring {
			t.Errorf("with Restoring %v, the last record got %v", restoring, err)
		}
	}
}
