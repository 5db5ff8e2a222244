package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/words"
)

// This file refuses a snapshot whose rows are all good, and that would still leave the table wrong.

// checkRows follows the reading of the files.
func (j *Job) checkRows(states []codec.TableState) error {
	staysUnfinished := func(s codec.TableState) bool {
		hasItsRows := j.load.Replaces || j.load.Digest == s.Last.Digest && !s.Last.Replaces
		return s.Unfinished && (!hasItsRows || j.load.AsOf < s.Last.AsOf)
	}
	switch i := slices.IndexFunc(states, staysUnfinished); {
	case j.Force:
	case j.load.Keys == 0 && j.Replace:
		return fmt.Errorf("the files have no rows, so --replace would empty %s. If that is right, give --force", j.table)
	case j.load.Keys == 0 && slices.ContainsFunc(states, awaitsLoad):
		return fmt.Errorf("the files have no rows, so %s would count as complete and empty. If that is right, give --force", j.table)
	case i >= 0:
		return fmt.Errorf("a load of %s as of %s has not ended, and this one wouldn't make up for it. Let it end, run its command again, or load a later "+
			"snapshot with --replace. --force leaves it half done, and ends its flag", j.table, formatTime(states[i].Last.AsOf))
	case j.Replace:
		return j.checkWhole(slices.MaxFunc(states, func(a, b codec.TableState) int { return cmp.Compare(a.ReplacedBy, b.ReplacedBy) }).Loads)
	case j.load.EndsOpen && states[0].Last.Number != 0 && !states[0].Last.EndsOpen:
		return j.errEndsOpen()
	}
	return nil
}

func (j *Job) errEndsOpen() error {
	return fmt.Errorf("a file ends without a line break, unlike those of the last snapshot of %s, so it may be cut short in mid-row. If it is whole, add the line break or give --force", j.table)
}

// checkWhole looks for signs that an export has died, or that some of its files are missing. Nothing in a text file shows that it was cut
// at the end of a line. So unless the number of rows is stated, a loss of over a tenth and over a hundred counts as such a sign.
func (j *Job) checkWhole(last codec.Loads) error {
	switch keys := j.load.Keys; {
	case j.load.EndsOpen && last.ReplacedBy != 0 && !last.ReplacedEndsOpen:
		return j.errEndsOpen()
	case j.Rows != 0:
		return nil
	case keys+max(last.ReplacedKeys/10, 100) < last.ReplacedKeys:
		return fmt.Errorf("the files have %d rows, and the last snapshot of %s had %d, so the export may be cut short, or lack a file. If it is whole, give --rows or --force",
			keys, j.table, last.ReplacedKeys)
	}
	return checkParts(j.Sources)
}

// numberedPart matches a name such as profiles-00003-of-00008.csv, as Beam and TensorFlow give one. A number with no padding may be a year.
var numberedPart = regexp.MustCompile(`^(.*\D|)\d+-of-(0\d+)[^/]*$`)

// checkParts refuses an export whose own names say that it has more files.
func checkParts(sources []ingest.Source) error {
	var prefixes []string
	given, stated := map[string]map[string]bool{}, map[string]int{}
	for _, source := range sources {
		if match := numberedPart.FindStringSubmatch(source.Name); match != nil {
			prefix := match[1]
			if given[prefix] == nil {
				prefixes, given[prefix] = append(prefixes, prefix), map[string]bool{}
			}
			given[prefix][source.Name] = true
			stated[prefix], _ = strconv.Atoi(match[2])
		}
	}
	for _, prefix := range prefixes {
		if len(given[prefix]) < stated[prefix] {
			return fmt.Errorf("the names of %s* say that there are %d files, and you have given %d. If the others are empty, give --rows or --force", prefix, stated[prefix], len(given[prefix]))
		}
	}
	return nil
}

const giveAsOf = "Give --as-of, the time at which the export began: keys that were erased after it are then left out"

// checkErasures refuses an export of unknown age that has erased keys. They may be left over from before their erasure, or have returned since.
func (j *Job) checkErasures(ctx context.Context, states []codec.TableState, rows *spool) error {
	if !j.isUndated || !slices.ContainsFunc(states, func(s codec.TableState) bool { return s.HasErasures }) {
		return nil
	}
	erased, err := j.eachCommand(ctx, rows, j.countErased)
	if err == nil && erased > 0 {
		err = fmt.Errorf("the files have %s with a key that has been erased. %s", words.Count(erased, "row"), giveAsOf)
	}
	return err
}

func (j *Job) countErased(ctx context.Context, shard int, command []byte) (erased int, err error) {
	err = retry.Within(ctx, job.RequestTimeout, func(ctx context.Context) error {
		answer, err := j.Cluster.Query(ctx, shard, codec.InspectionOfRows(command).Query())
		if refusal, _ := errors.AsType[*api.Error](err); refusal == transport.ErrWrongSchema { // errors.Is would go by its code
			return errSchemaChanged
		} else if err != nil {
			return err
		}
		r := codec.NewReader(answer)
		erased = r.Int(len(command))
		return r.Err()
	})
	return erased, err
}

// refuseHidingLostLoads keeps a load without Replace from hiding that a shard has lost others. A vouch finds that only by the shards' last loads,
// which this one would make alike. So it must itself be the one load that such a shard lacks.
func (j *Job) refuseHidingLostLoads(states []codec.TableState) error {
	newest := slices.MaxFunc(states, func(a, b codec.TableState) int { return cmp.Compare(a.Last.Number, b.Last.Number) })
	if j.Replace || newest.Last.Number == 0 || max(newest.Last.AsOf, newest.LoadedAsOf) < newest.Now-j.table.Keep {
		return nil
	}
	for shard, s := range states {
		lacked := newest.Last.Number - max(s.Last.Number, codec.FirstLoad-1)
		if j.histories[shard].AwaitsVouch && (lacked > 1 || lacked == 1 && newest.Last.Digest != j.load.Digest) {
			return fmt.Errorf("shard %d has lost loads of %s in a restore or a recovery, and these rows wouldn't make up for them. Load the whole table, with --replace", shard, j.table)
		}
	}
	return nil
}
