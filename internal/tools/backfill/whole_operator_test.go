package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/eventloop"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// status is what lately status shows while callers ask about everything.
func (r *region) status() *admin.Status {
	m := r.shardMap()
	var answers []*health.Answer
	for shard, node := range m.Nodes {
		held := r.copies[shard][0]
		answer := &health.Answer{Cluster: m.Cluster, Node: node.ID}
		answer.Copies = []admin.CopyReport{{
			Shard: shardmap.ShardID(shard), Leads: true, Serving: true, Trusted: true, Voters: m.Shards[shard].Have,
			LossIsOpen: held.LossIsOpen(), AwaitsVouch: held.AwaitsVouch(), Gaps: eventloop.DescribeGaps(held, r.now),
		}}
		if r.stream != nil {
			answer.Streams = []admin.StreamReport{{Name: r.stream.settings.Name}}
		}
		answers = append(answers, answer)
	}
	for _, entity := range r.codec.Layout().Entities {
		for _, key := range askedKeys[entity.Name] {
			for i := range entity.Slots {
				questions := r.questions(entity.Name, key, &entity.Slots[i])
				for shop := 0; shop < r.scale+2 && !questions[0].Member.IsAbsent(); shop++ {
					questions = append(questions, questions[0])
					questions[len(questions)-1].Member = api.StringValue(fmt.Sprint("shop", shop))
				}
				for _, q := range questions {
					if answer := r.ask(q); !answer.Complete {
						cause := answer.Cause()
						answers[0].Flagged = append(answers[0].Flagged, admin.FlaggedReads{Code: cause.Code, From: cause.From, Until: cause.Until, PerSecond: 1})
					}
				}
			}
		}
	}
	return health.NewSurvey(m, answers, time.UnixMilli(r.now)).Status()
}

// heal runs what the status prints until it lists no gap. Then every answer must be complete.
func (r *region) heal() {
	const mostTries = 4
	r.isHealing = true
	defer func() { r.isHealing = false }()
	for tries := map[string]int{}; ; r.check(false) {
		if r.stream != nil {
			r.stream.catchUp()
		}
		status := r.status()
		if !status.LacksEvents {
			r.check(true)
			return
		}
		gap := admin.Gap{Command: "lately vouch"}
		if !slices.ContainsFunc(status.Notes, func(note string) bool { return strings.Contains(note, `"lately vouch"`) }) {
			gap = status.Gaps[r.random.IntN(len(status.Gaps))]
		}
		r.t.Logf("%d: the status lists %s of %q from %d to %d: %s. %s", r.now, gap.Code, gap.Source, millisOf(gap.From), millisOf(gap.Until), gap.Command, gap.Advice)
		if r.leavesToStreams(gap) {
			continue
		}
		if tries[gap.Code+gap.Source]++; tries[gap.Code+gap.Source] > mostTries {
			r.t.Fatal("the printed command doesn't end that gap")
		}
		r.cure(gap, status)
	}
}

// leavesToStreams may take the other way that a gap's advice names. That needn't end it, since the streams may have lost records.
func (r *region) leavesToStreams(gap admin.Gap) bool {
	if r.stream == nil || !r.stream.settings.CarriesAll || !strings.Contains(gap.Advice, `"lately vouch --streams" has them end it`) || r.chance(2) {
		return false
	}
	r.vouch(r.stream.settings.Name)
	r.pass(12 * minute)
	r.t.Logf("%d: left to the streams", r.now)
	return true
}

// amidTraffic runs a job that changes no truth beside live events. So the answers must be right whenever it is killed, too.
func (r *region) amidTraffic(run func() error) error {
	return r.persist(func() error {
		r.onSubmit = func() {
			if r.chance(6) {
				r.sendLive()
			}
		}
		err := run()
		r.onSubmit = nil
		r.check(false)
		return err
	})
}

func (r *region) cure(gap admin.Gap, status *admin.Status) {
	is := func(command string) bool { return strings.HasPrefix(gap.Command, command) }
	switch {
	case gap.Command == "":
		r.idle(max(timeAfter(gap.Advice, "passed")-r.now, 0) + minute)
	case is("lately vouch --streams"):
		r.vouch(wordAfter(gap.Command, "--streams"))
	case is("lately vouch"):
		for _, revise := range r.undone {
			revise()
		}
		r.undone, r.vouchIsDue = nil, false
		r.vouch()
	case is("lately repair --from FIRST"):
		r.repair(codec.Period{To: r.now + minute})
	case is("lately repair"):
		r.repair(periodIn(gap.Command))
	case is("lately top-up"):
		r.topUpAsPrinted(gap, status)
	case is("lately import --only"):
		r.fillAsPrinted(wordAfter(gap.Command, "--only"))
	case is("lately import"):
		r.importAsPrinted()
	case is("lately load"):
		r.loadAfresh(wordAfter(gap.Command, "load")[len("card."):])
	default:
		r.t.Fatal("the operator doesn't know that command")
	}
}

func wordAfter(text, word string) string {
	words := strings.Fields(text)
	return strings.TrimRight(words[slices.Index(words, word)+1], ".,")
}

func timeAfter(text, word string) int64 {
	at, err := time.Parse(time.RFC3339, wordAfter(text, word))
	if err != nil {
		panic(err)
	}
	return at.UnixMilli()
}

func periodIn(command string) codec.Period {
	return codec.Period{From: timeAfter(command, "--from"), To: timeAfter(command, "--to")}
}

// followRefusal runs the repair that a refusal prints. Any other error fails the test.
func (r *region) followRefusal(err error) {
	if refusal, _ := errors.AsType[*Refusal](err); refusal != nil && !refusal.Repair.Empty() {
		r.repair(refusal.Repair)
	} else {
		r.must(err)
	}
}

func (r *region) topUpAsPrinted(gap admin.Gap, status *admin.Status) {
	p, exportAt := periodIn(gap.Command), timeAfter(gap.Advice, "after")
	if len(r.export(p)) == 0 {
		r.repair(periodIn(gap.Advice))
		return
	}
	for range 2 {
		[]func(){r.sendLive, r.retry, r.eraseOne, r.loadSomeTable, r.switchSealed, r.changeSchema, r.importChunk}[r.random.IntN(7)]()
	}
	r.idle(exportAt + 30*second - r.now)
	topUp := func(j *Job) (Report, error) {
		if r.stream != nil {
			lives := r.lives
			r.lives = 0
			r.stream.catchUp()
			r.lives = lives
		}
		return j.TopUp(r.t.Context(), topUpOf(p, r.all()))
	}
	if r.tryTopic("top-up", topUp) {
		return
	}
	err := r.amidTraffic(func() error {
		_, err := topUp(r.job(r.export(p)))
		return err
	})
	r.t.Logf("%d: top-up: %v", r.now, err)
	needsRepairAnyway := slices.ContainsFunc(status.Gaps, func(g admin.Gap) bool {
		return g.TopUpBy.UnixMilli() <= r.now && p.Overlaps(codec.Period{From: millisOf(g.From), To: millisOf(g.Until) + minute})
	})
	if err != nil && !needsRepairAnyway && r.now < timeAfter(gap.Advice, "by") && !strings.Contains(err.Error(), "Correct the file") {
		r.t.Fatal("a top-up that the status has printed was refused in time")
	}
	r.followRefusal(err)
}

// fillAsPrinted has true and whole files, so it makes each statement about them that a refusal asks for.
func (r *region) fillAsPrinted(object string) {
	fill, options := Fill{Objects: []string{object}}, Options{}
	if r.tryTopic("fill", func(j *Job) (Report, error) { return j.Fill(r.t.Context(), fill) }) {
		// The fill has taken the records that came too late, which the model knows only once they are imported. They must then count once.
		if len(r.stream.late) > 0 {
			r.importAsPrinted()
		}
		return
	}
	for {
		err := r.amidTraffic(func() error {
			_, err := r.jobOn(csvOf(r.all()), options).Fill(r.t.Context(), fill)
			return err
		})
		r.t.Logf("%d: fill %+v with %+v: %v", r.now, fill, options.Force, err)
		switch {
		case err != nil && fill.Since.IsZero() && strings.Contains(err.Error(), "give that as --since"):
			fill.Since = time.UnixMilli(1)
		case err != nil && !options.Force && strings.Contains(err.Error(), "give --force"):
			options.Force = true
		default:
			r.followRefusal(err)
			return
		}
	}
}

// importAsPrinted imports the events that came too late for the stream.
func (r *region) importAsPrinted() {
	if r.stream == nil || len(r.stream.late) == 0 {
		r.t.Fatal("there is nothing to import")
	}
	late := r.stream.late
	r.stream.late = nil
	r.load(late, Import{})
}
