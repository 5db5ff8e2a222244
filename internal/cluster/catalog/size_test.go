package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestJobsCannotOutgrowACheckpoint(t *testing.T) {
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
