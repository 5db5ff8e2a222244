package backfill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file has the messages of a job that refuses, or that leaves answers incomplete. Each names the command to run next.

// Refusal is the error of a job that has changed nothing.
type Refusal struct {
	Message string
	// Repair is the period whose repair the message proposes, if it does.
	Repair codec.Period
	// Export is the period of which the same command needs all events, if the message asks for that.
	Export codec.Period
}

func (r *Refusal) Error() string { return r.Message + "\nNothing was changed." }

func refuse(format string, args ...any) error { return &Refusal{Message: fmt.Sprintf(format, args...)} }

// refuseForRepair returns a refusal whose message ends with the command that repairs a period.
func (j *Job) refuseForRepair(p codec.Period, format string, args ...any) *Refusal {
	return &Refusal{Message: fmt.Sprintf(format, args...) + "\n  " + j.repairCommand(p), Repair: j.aligned(p)}
}

// aligned widens a period to one that a repair can replace.
func (j *Job) aligned(p codec.Period) codec.Period {
	return j.codec.Layout().RepairPeriod(p, j.ledgers[0].Now)
}

func (j *Job) repairCommand(p codec.Period) string {
	p = j.aligned(p)
	events := ""
	if !j.missedIn(p).Empty() {
		events = " --events NUMBER"
	}
	command := fmt.Sprintf("lately repair --from %s --to %s%s FILE...", formatTime(p.From), formatTime(p.To), events)
	if p.To > j.ledgers[0].Settled {
		command += fmt.Sprintf("\n  Export the files after %s: until then, late events of that period can still arrive.", formatTime(j.exportAfter(p.To)))
	}
	return command
}

// exportAfter returns the earliest moment at which an export up to a time is final: no late event from before that
// time can arrive after it, if the streams keep up.
func (j *Job) exportAfter(time int64) int64 {
	if j.hasStreams() {
		return time + 2*api.MaxLateness.Milliseconds()
	}
	return time + api.MaxLateness.Milliseconds()
}

const withAllEvents = "with files that hold all the true events of that period:"

func (j *Job) refuseBadRows(count int, book *notebook) error {
	message := english.Plural(count, "row is", "rows are") + " bad. Correct the file, or give --skip-bad-rows to load the others."
	if j.rows.any(perhapsSaved) {
		message += " " + adviseNewRules
	}
	if !j.rows.any(differs) {
		return refuse("%s", message)
	}
	if book.halfLoaded && book.same() == nil {
		return j.refuseHalfLoaded(book)
	}
	return j.refuseForRepair(j.conflictPeriod(book), "%s\nTo replace what was saved, run a repair %s", message, withAllEvents)
}

// conflictPeriod covers the files' rows, and the saved events that some of them conflict with.
func (j *Job) conflictPeriod(book *notebook) codec.Period {
	p := j.rows.period
	p.To = j.rows.precision.unrounded(p.To - 1).To
	if j.rows.any(beside) {
		p.From = j.rows.precision.unrounded(p.From).From
	}
	return p.Hull(book.moved).Hull(book.retimed)
}

// refuseHalfLoaded offers no way to skip the rows, since only some of their entities may have them.
func (j *Job) refuseHalfLoaded(book *notebook) error {
	return j.refuseForRepair(j.conflictPeriod(book), "an import of these events began and didn't end, and they have since changed in the files or "+
		"in the cluster, so it can't be finished. Run a repair %s", withAllEvents)
}

// refuseRest ends an import that has sent a part of its rows.
func (j *Job) refuseRest(cause string) error {
	return fmt.Errorf("%s. What was loaded counts once. For the rest, run a repair %s\n  %s", cause, withAllEvents, j.repairCommand(j.rows.period))
}

// refuseUseless refuses files whose events have all expired, since their times were most likely misread.
func (j *Job) refuseUseless() error {
	s := j.rows.summary()
	if s.TooOld == 0 || s.Saved+s.Earlier+s.Erased > 0 || keepsFirstSeen(j.codec) {
		return nil
	}
	return refuse("no object keeps any of these events: they are from %s to %s. If that is wrong, check how their times are read, with --dry-run; "+
		"otherwise raise the objects' keep first.", formatTime(j.rows.period.From), formatTime(j.rows.period.To-1))
}

func (j *Job) refuseUnderRepair(p codec.Period) error {
	for _, ledger := range j.ledgers {
		for _, loss := range ledger.Losses {
			if loss.Gap == codec.GapRepairing && loss.Overlaps(p) {
				return j.refuseForRepair(loss.Period, "a repair of this period has begun and not ended. Let it end, or run the same one again, or the one below, of all entities. "+
					"Then run this command again.")
			}
		}
	}
	return nil
}

func (j *Job) refuseMoved(book *notebook, p codec.Period) *Refusal {
	example := ""
	if !book.moved.Empty() {
		example = fmt.Sprintf(": one that is at %s here was at %s", formatTime(book.example[1]), formatTime(book.example[0]))
	}
	return j.refuseForRepair(book.moved.Hull(book.retimed).Hull(p), "events with these IDs and keys were saved before, with other times%s. "+
		"They would count twice. If the files' times are misread, check --time-zone with --dry-run. If they are other events that only share their IDs, "+
		"give them their own, as with --id-from id,time. %s If the times have been corrected or rounded, run a repair %s", example, adviseOneTime, withAllEvents)
}

// refuseImport proposes the repair of p and of the files' whole period, since a refused import loads none of their rows.
func (j *Job) refuseImport(p codec.Period, format string, args ...any) error {
	return j.refuseForRepair(p.Hull(j.rows.period), format, args...)
}

func (j *Job) refuseChanged(p codec.Period) error {
	return j.refuseImport(p, "the cluster has these events with other values, or had other fields when it saved them. "+
		"An import never replaces an event. To fill a new object, give --only. To replace the values, run a repair %s", withAllEvents)
}

func (j *Job) refuseUnknown(p codec.Period) error {
	cause := "no longer has their IDs"
	if !j.goesByIDs(p) {
		cause = "their IDs or the rows' are made from other columns"
	}
	return j.refuseImport(p, "the cluster has saved events from %s to %s that aren't exactly those of these files, and %s, "+
		"so it can't tell which rows are new. If it has none of these rows, give --disjoint. Otherwise run a repair %s",
		formatTime(p.From), formatTime(p.To-1), cause, withAllEvents)
}

func (j *Job) refuseRecentMadeIDs() error {
	return refuse("events from %s on can still arrive live or by a stream, under their own IDs, and would then count twice. "+
		"Give --before %[1]s to leave those rows out, or --disjoint if these events come in no other way.", formatTime(j.settled()))
}

func refusePartialOverlap() error {
	return refuse("--make-ids: some rows have the time and key of rows that another command has loaded, so they may be the same events or further ones. " +
		"If the exports overlap, give --overlap. If they are parts of one export, give the earlier parts first and then these, all to one command, with --parts --overlap.")
}

func (j *Job) refuseDisjoint(p codec.Period) error {
	return j.refuseImport(p, "--disjoint is wrong: the cluster has some of these events. Leave out the files that were imported, or run a repair %s", withAllEvents)
}

func (j *Job) refusePartlyLost(p codec.Period) error {
	return j.refuseImport(p, "these events were imported before, but a recovery or a restore may have lost some of them, and the cluster can't tell which. "+
		"Before lately vouch, run a repair %s", withAllEvents)
}

func (j *Job) refuseRepaired(p codec.Period) error {
	return j.refuseImport(p, "these events were imported before, and a repair of their period has followed. If its files had them, they count already. "+
		"If they didn't, give --force. If you can't tell, run a repair %s", withAllEvents)
}

// refuseRepairedSinceLoss is for an import that may be a repeat, and whose first run's note a restore has lost.
func (j *Job) refuseRepairedSinceLoss(p codec.Period) error {
	return j.refuseImport(p, "a restore or a recovery may have undone an import of these events, and their period has been repaired or topped up since. If that brought them, "+
		"they count already, so leave this import out. If it didn't, give --force. If you can't tell, run a repair %s", withAllEvents)
}

func (j *Job) refuseAbsent(targets []*target) error {
	for _, t := range targets {
		if field, file := j.lackedColumn(t.entity, t.Slot); field != "" && !j.options.Force {
			return refuse("%s has no column for %s, which %s needs. %s", file, field, t.name, adviseColumn(field))
		}
	}
	return nil
}

// refuseUnproven refuses a fill that would leave a window incomplete which the caller wanted complete.
func (j *Job) refuseUnproven(targets []*target, options Fill) error {
	var problems []string
	for _, t := range targets {
		if t.provenSince <= max(j.neededFrom(t), millisOf(options.Since)) {
			continue
		}
		span := t.unproven
		problem := "the files have other events or values there than the cluster has saved. If they are right, and whole from some time on, give that as --since"
		switch {
		case span.Unverifiable && options.Since.IsZero():
			problem = "the cluster has no count of its events there, because of an upgrade, a repair or a dropped entity type. If the files are whole from some time on, give that as --since"
		case span.Unverifiable || span.lacksFilled || uint64(len(span.indexes)) < span.Count:
			problem = "the files lack events that the cluster has saved there. Export them all, up to the present, and run this again; " +
				"if the missing ones mean nothing to this object, give --force"
			if t.provenSince < t.lacksBefore {
				problem += "; to fill only the later windows, give --since " + formatTime(t.provenSince)
			}
		case !options.Since.IsZero():
			problem = "the files have other events there than the cluster has saved. If they are right, give --force"
		case span.sameEvents():
			problem = "the files have other events or values there than the cluster has saved, or no column for a field that was declared then. " +
				"Export all those fields; or, if the files are right, and whole from some time on, give that as --since"
		}
		problems = append(problems, fmt.Sprintf("%s can't be filled for windows that start before %s. From %s to %s, %s.",
			t.name, formatTime(t.provenSince), formatTime(span.First), formatTime(span.Last), problem))
	}
	if len(problems) == 0 {
		return nil
	}
	return refuse("%s", strings.Join(problems, "\n"))
}

func refuseUncovered(file, field, object string) error {
	return refuse("%s has no column for %s, so the repair would leave %s without that field of its events. %s", file, field, object, adviseColumn(field))
}

func adviseColumn(field string) string {
	return fmt.Sprintf("Name the column with --rename COLUMN=%s; if none of that file's events has the field, give --absent %[1]s.", field)
}

// lossPeriods returns, for each cause, the period that the shards mark incomplete and that some object still keeps.
func (j *Job) lossPeriods(ledgers []*codec.Ledger) map[codec.Gap]codec.Period {
	periods, oldest := map[codec.Gap]codec.Period{}, slices.Min(j.horizons())
	if keepsFirstSeen(j.codec) {
		oldest = 0
	}
	for _, ledger := range ledgers {
		for _, loss := range ledger.Losses {
			loss.From = max(loss.From, oldest)
			if !loss.Empty() {
				periods[loss.Gap] = periods[loss.Gap].Hull(loss.Period)
			}
		}
	}
	// A run of sightings may reach from any of the loss's events to the present, and a repair of a part of it can't rebuild it.
	if p, found := periods[codec.GapFirstSeen]; found {
		periods[codec.GapFirstSeen] = p.Hull(allHistory(ledgers))
	}
	return periods
}

// allHistory returns the period of all events. That includes those too recent for a repair, since the sighting that follows
// a gap may be one of them.
func allHistory(ledgers []*codec.Ledger) (all codec.Period) {
	for _, ledger := range ledgers {
		for _, spans := range ledger.Spans {
			for _, span := range spans {
				all = all.Hull(span.Period())
			}
		}
	}
	return all
}

// describeLosses explains why the shards mark answers incomplete, and names the commands that make them complete.
func (j *Job) describeLosses(ledgers []*codec.Ledger) (lines []string) {
	periods := j.lossPeriods(ledgers)
	for _, gap := range slices.Sorted(maps.Keys(periods)) {
		if gap == codec.GapUndone {
			lines = append(lines, describeUndone)
			continue
		}
		if gap == codec.GapImporting {
			lines = append(lines, fmt.Sprintf("Some answers say complete: false, because an import has begun and not ended. Let it end, or run it again with the same files. "+
				"If you no longer have those, or that leaves this flag, run a repair %s\n  %s", withAllEvents, j.repairCommand(periods[gap])))
			continue
		}
		lines = append(lines, fmt.Sprintf("Some answers say complete: false, because %s. To make them complete, run a repair %s\n  %s",
			gap.Reason(), withAllEvents, j.repairCommand(periods[gap])))
	}
	return lines
}

// describeUndone is the advice while a restore or a recovery waits for lately vouch.
const describeUndone = "Answers say complete: false, because a restore or a recovery undoes the imports, loads, repairs and erasures " +
	"that were made after its backup or copy. Repeat those, the erasures first. Then, or if there were none, run:\n  lately vouch"

// Advise explains why a cluster marks all entities' answers incomplete, and names the commands that make them complete.
func Advise(ctx context.Context, cluster Cluster, except ...codec.Gap) (lines []string, err error) {
	j := NewJob(cluster, nil, nil, Options{})
	j.ledgers, err = j.readLedgers(ctx)
	if err != nil {
		return nil, err
	}
	for _, ledger := range j.ledgers {
		ledger.Losses = slices.DeleteFunc(ledger.Losses, func(loss codec.Loss) bool { return slices.Contains(except, loss.Gap) })
	}
	return j.describeLosses(j.ledgers), nil
}

// MayHaveGap is false if no shard has a loss of that kind.
func MayHaveGap(ctx context.Context, cluster Cluster, gap codec.Gap) bool {
	ledgers, err := NewJob(cluster, nil, nil, Options{}).readLedgers(ctx)
	return err != nil || slices.ContainsFunc(ledgers, func(l *codec.Ledger) bool {
		return slices.ContainsFunc(l.Losses, func(loss codec.Loss) bool { return loss.Gap == gap })
	})
}
