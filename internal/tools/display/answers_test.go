package display

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestEveryFormShowsTheFlagsOfACopy(t *testing.T) {
	answer := api.Answer{Complete: true, Served: api.Served{Node: "n1", RefusingWrites: true, MayMissConcurrent: true, StreamLag: time.Minute}}
	named := &api.CheckResult{Names: []string{"n"}, Answers: []api.Answer{answer}}
	for form, show := range map[string]func(*strings.Builder) error{
		"bare":      func(out *strings.Builder) error { return Answer(new(strings.Builder), out, answer) },
		"table":     func(out *strings.Builder) error { return Answers(out, make([]api.Question, 1), named.Answers) },
		"named":     func(out *strings.Builder) error { return NamedValues(out, named) },
		"explained": func(out *strings.Builder) error { return ExplainedValues(out, named) },
	} {
		var out strings.Builder
		if err := show(&out); err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(out.String(), "stream 1m0s behind, refusing writes, may miss concurrent attempts") {
			t.Errorf("%s: %s", form, &out)
		}
	}
}
