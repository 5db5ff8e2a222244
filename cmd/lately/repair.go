package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/backfill"
)

func newRepairCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repair FILE...",
		Short: "Make a period, or some entities, agree with corrected history",
		Long: `Replaces what a running cluster holds of a period with the files' events. The
files must hold all the true events of that period. If they have less than the
cluster, nothing changes until you confirm the loss with --force. Where the
cluster has no count of its own, it asks for a wider export or for --events.
With --entity and --key, it rebuilds those entities from their whole history.

If values may still be wrong afterwards, as when the period covers only a part of
a bucket, the command exits with 1 and prints the repair that corrects them.
Erasures stay, and so do events after the period. If the command is interrupted,
run it again.`,
		Example: `  lately repair --from 2027-01-05T09:00:00Z --to 2027-01-05T09:10:00Z export.csv
  lately repair --entity card --key c1 --key c2 history.jsonl`,
		Args: cobra.MinimumNArgs(1),
	}
	var (
		options backfill.Repair
		keys    []string
	)
	files, flags := addFileFlags(cmd), cmd.Flags()
	flags.Var(startFlag{timeFlag{&options.From}}, "from", "the start of the period")
	flags.Var(timeFlag{&options.To}, "to", "the end of the period, itself left out; for entities, by default just after the files' newest event")
	flags.StringVar(&options.Entity, "entity", "", "the `TYPE` of the entities to rebuild")
	flags.StringArrayVar(&keys, "key", nil, "the `KEY` of one of them; a key of several fields has commas between them, as in CSV")
	flags.IntVar(&options.Events, "events", 0, "state the `NUMBER` of true events that the period or the entities have, by your own database")
	flags.BoolVar(&files.options.Force, "force", false, forceUsage)
	cmd.MarkFlagsRequiredTogether("entity", "key")
	cmd.MarkFlagsMutuallyExclusive("entity", "from")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if options.Entity == "" && (options.From.IsZero() || options.To.IsZero()) {
			return errors.New("give a period with --from and --to, or entities with --entity and --key")
		}
		return files.run(cmd, paths, "loaded", func(ctx context.Context, job *backfill.Job) (_ backfill.Report, err error) {
			options.Written = files.written
			options.Keys, err = splitKeys(files.schema.Entity(options.Entity), keys)
			if err != nil {
				return backfill.Report{}, err
			}
			return job.Repair(ctx, options)
		})
	}
	return cmd
}

// splitKeys takes a key of one field as it is, commas and all. entity may be nil.
func splitKeys(entity *schema.Entity, keys []string) (split [][]string, err error) {
	for _, key := range keys {
		parts := []string{key}
		if entity != nil && len(entity.Key) > 1 {
			parts, err = csv.NewReader(strings.NewReader(key)).Read()
			if err != nil {
				return nil, fmt.Errorf("--key %q: %w", key, err)
			}
		}
		split = append(split, parts)
	}
	return split, nil
}
