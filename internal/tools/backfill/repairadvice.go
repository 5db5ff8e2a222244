package backfill

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file has the messages of a repair that refuses, or that can't make every value right.

func (r *repair) refuseUnsettled() error {
	if r.period.To <= r.settled() {
		return nil
	}
	if r.settled() < r.ledgers[0].Now-2*api.MaxLateness.Milliseconds() {
		return refuse("a stream can still bring events from %s on, and they would count twice after a repair. Run this again once every stream "+
			"has passed the period's end by 10 minutes (lately status shows their lag), or give --to %[1]s.", formatTime(r.settled()))
	}
	return refuse("late events from before %s can still arrive, and a repair would drop those that the files lack. "+
		"Export the files after %s and run this then, or give --to %s.",
		formatTime(r.period.To), formatTime(r.exportAfter(r.period.To)), formatTime(r.settled()))
}

func (r *repair) refuseTooRecent() error {
	end := r.rows.period.To
	return refuse("the files differ from the cluster after %s, where late events could still arrive when they were written. "+
		"Export them again after %s and give --to %s, or give --to %[1]s to leave the recent events as they are.",
		formatTime(r.period.To), formatTime(r.exportAfter(end)), formatTime(end))
}

// refuseContradictions lists everything that --force would override, so that the operator confirms nothing unseen.
func (r *repair) refuseContradictions(book *notebook) error {
	var refusal Refusal
	if shortfalls := r.shortfalls(); len(shortfalls) > 0 {
		refusal.Message = fmt.Sprintf("the files may be the wrong ones, or only a part of the export:\n  %s\n"+
			"A repair removes whatever they lack. If that is what you want, give --force.", strings.Join(shortfalls, "\n  "))
	}
	var moved *Refusal
	if !book.moved.Hull(book.retimed).Empty() {
		moved = r.refuseMoved(book, r.period.Hull(r.preview.crossed))
	} else if !r.preview.crossed.Empty() {
		moved = r.refuseCrossed()
	}
	if moved != nil {
		refusal.Message, refusal.Repair = strings.TrimSpace(refusal.Message+"\n"+moved.Message), moved.Repair
	}
	if refusal.Message == "" {
		return nil
	}
	return &refusal
}

// describe reports on a repair that has run, or on the preview of a dry run.
func (r *repair) describe(inexact codec.Inexact) (lines []string) {
	what := fmt.Sprintf("the events from %s up to %s", formatTime(r.period.From), formatTime(r.period.To))
	if r.keys != nil {
		what = "those entities' events before " + formatTime(r.period.To)
	}
	switch {
	case r.options.DryRun:
		lines = append(lines, "The repair would replace "+what+".")
	case inexact.CutBuckets > 0:
		lines = append(lines, "Replaced "+what+" in some objects only.")
	case !r.displaced.Empty():
		lines = append(lines, "Replaced "+what+".")
	default:
		lines = append(lines, "Repaired "+what+".")
	}
	if shortfalls := r.shortfalls(); len(shortfalls) > 0 {
		lines = append(lines, "With --force, whatever the files lack is removed: "+strings.Join(shortfalls, "; ")+".")
	}
	lines = append(lines, r.describeWrongRows()...)
	if r.keptNewer.Load() {
		lines = append(lines, "Newer events were kept. If the files have every true event up to a later time, give that as --to.")
	}
	if inexact.Displaced > 0 && r.displaced.Empty() {
		lines = append(lines, "Lists and full sequences whose items were replaced answer complete: false if a question needs items from before the period.")
	}
	return lines
}

// Unfinished is the error of a repair after which some values may still be wrong: its period cuts through buckets, or
// the wrong events had displaced true ones from outside it.
type Unfinished struct {
	Message string
	// Repair is the period whose repair finishes the work. It is empty after a dry run.
	Repair codec.Period
}

func (u *Unfinished) Error() string { return u.Message }

// unfinished returns nil if the repair leaves every value right. Otherwise it prepares the shards for the repair that can
// correct the others, and returns an error that names it.
func (r *repair) unfinished(ctx context.Context, inexact codec.Inexact) error {
	problem, needed := r.describeUnfinished(inexact), r.period.Hull(r.displaced)
	if problem == "" {
		return nil
	}
	whole, deadline := r.codec.Layout().WholeBuckets(needed, r.ledgers[0].Now), ""
	open := codec.StaysOpen(whole.To, r.ledgers[0].Now)
	switch {
	case r.options.DryRun && open:
		return &Unfinished{Message: problem +
			"Some buckets are still open, so correcting them takes two repairs. Run this one without --dry-run, and it prints the second."}
	case r.options.DryRun:
		return &Unfinished{Message: problem + r.adviseWholeBuckets(whole, "")}
	case open:
		split, err := r.splitBuckets(ctx)
		if err != nil {
			return fmt.Errorf("%sRun the same command again, since preparing their repair failed: %w", problem, err)
		}
		whole.To = max(split.From, codec.NextSplitPoint(needed.To))
		deadline = " (and finish by " + formatTime(split.To) + ")"
	}
	return &Unfinished{Message: problem + r.adviseWholeBuckets(whole, deadline), Repair: whole}
}

// describeUnfinished has a line for each reason why values may still be wrong.
func (r *repair) describeUnfinished(inexact codec.Inexact) (problem string) {
	would := ""
	if r.options.DryRun {
		would = "would "
	}
	if inexact.CutBuckets > 0 {
		problem = "the period covers only a part of some buckets, which can't be divided. " +
			"They " + would + "keep their present values, wrong or not, and answer complete: false.\n"
	}
	if !r.displaced.Empty() {
		problem += "wrong events may have displaced true ones from outside the period, in sets or sequences. " +
			"Those " + would + "answer complete: false until their windows have moved on, and may be too low.\n"
	}
	return problem
}

func (r *repair) adviseWholeBuckets(whole codec.Period, deadline string) string {
	command := fmt.Sprintf("run this with a new export of its whole period:\n  lately repair --from %s --to %s FILE...", formatTime(whole.From), formatTime(whole.To))
	if r.keys != nil {
		command = "run the same command with a new export and:\n  --to " + formatTime(whole.To)
	}
	if whole.To <= r.settled() {
		return "To correct them, " + command
	}
	return fmt.Sprintf("To correct them, wait until %s%s. Then %s", formatTime(r.exportAfter(whole.To)), deadline, command)
}

// splitBuckets tells the repaired shards to record their open buckets minute by minute. It returns the period in which all
// of them do so: a second repair can end on any minute from its start, and must finish before its end.
func (r *repair) splitBuckets(ctx context.Context) (codec.Period, error) {
	common := codec.Period{To: math.MaxInt64}
	err := r.eachShard(ctx, func(ctx context.Context, s *shard) error {
		if len(r.keysOf(s)) == 0 {
			return nil
		}
		step := codec.RepairStep{Action: codec.RepairSplit, Version: r.codec.Schema().Version, Run: 1}
		if err := s.command(ctx, step.Command()); err != nil {
			return err
		}
		answer, err := s.previewRemoval(ctx, r.period, nil)
		r.mu.Lock()
		defer r.mu.Unlock()
		common = common.Intersect(answer.Split)
		return err
	})
	return common, err
}
