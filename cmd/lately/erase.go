package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/words"
)

func newEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase [ENTITY [KEY...]]",
		Short: "Erase entities, and their keys wherever others hold them",
		Long: `Erases an entity, as durably as any write. The erasure's time is just past every
saved event. The key's events up to that time stay out, whenever they come, and
later ones start it afresh. The command returns once the time has passed, which
takes up to 70 seconds if some sender's clock is fast. It prints each erasure's
time. Keep that output: after a restore, --repeat reads it. The command fails if
any key matches nothing, since that may be mistyped.

It also searches the cluster for the key. Entities whose keys hold it are erased
too, and sequences and lists lose that value. An erased card still counts among a
device's cards until it expires there, and backups that were made earlier still
hold it. One search serves thousands of keys, so give many at once, with --file.

If a key was erased before and has had events since, the command only finishes
that erasure, keeps those events and fails. --now erases them too.`,
		Example: "  lately erase account a1\n  lately erase card --file cards.txt >> erasures.log\n  lately erase --repeat erasures.log",
	}
	conn := addConnectionFlags(cmd)
	path := cmd.Flags().String("file", "", "erase the keys in this `FILE`: one to a line, or a CSV column that has the key field's name; \"-\" is standard input")
	var list ingest.KeyList
	cmd.Flags().StringVar(&list.Encoding, "encoding", "", "the `NAME` of the file's encoding, such as windows-1252 (default UTF-8)")
	cmd.Flags().BoolVar(&list.Verbatim, "verbatim", false, "take the file's keys as they are, even 4021.0 or with spaces")
	var request erasure.Request
	var asOf, reach time.Time
	cmd.Flags().BoolVar(&request.Now, "now", false, "erase up to the present, also the events that a key has had since an earlier erasure")
	cmd.Flags().Var(timeFlag{&asOf}, "as-of", "repeat the erasure of this time, and keep later events")
	cmd.Flags().Var(timeFlag{&reach}, "reach", "with --as-of: the reach that an erasure from before version 5 had")
	cmd.Flags().Lookup("reach").Hidden = true
	log := cmd.Flags().String("repeat", "", "repeat each erasure in `FILE`, the saved output of this command, as of its time; with ENTITY, only those of that type")
	in := cmd.Flags().String("in", "", "with --as-of or --repeat: the `FIELDS` that held the key at the time, as account,payee; the type's own key comes first. A line that names its fields keeps them")
	cmd.MarkFlagsMutuallyExclusive("now", "as-of", "repeat")
	cmd.MarkFlagsMutuallyExclusive("file", "repeat")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !reach.IsZero() && (asOf.IsZero() || reach.Before(asOf) || reach.Sub(asOf) > api.MaxEarliness) {
			return errors.New("--reach needs --as-of, and lies at most a minute after it")
		}
		if *in != "" && asOf.IsZero() && *log == "" {
			return errors.New("--in needs --as-of or --repeat")
		}
		if len(args) == 0 && (*log == "" || *in != "") {
			return errors.New("give an entity type, and its key or --file; only --repeat needs none, unless it has --in")
		}
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		places := erasure.ParsePlaces(*in)
		if *log != "" {
			return repeatSaved(cmd, client, args, *log, list.Encoding, places)
		}
		request.Entity = args[0]
		keys := [][]string{args[1:]}
		if asOf.IsZero() || client.Schema().Entity(request.Entity) != nil { // or the erasure says what to do about a dropped type
			if keys, err = keysToErase(cmd.Context(), client, args, *path, list); err != nil {
				return err
			}
		}
		for _, parts := range keys {
			key := erasure.Key{Parts: parts, In: places}
			if !asOf.IsZero() {
				key.AsOf = asOf.UnixMilli()
			}
			if !reach.IsZero() {
				key.Reach = reach.UnixMilli()
			}
			request.Keys = append(request.Keys, key)
		}
		return erase(cmd, client, request)
	}
	return cmd
}

// erase erases the entities, removes their keys from others, and says what it has done.
func erase(cmd *cobra.Command, client *transport.Client, request erasure.Request) error {
	eraser := &erasure.Eraser{Cluster: client, WaitsForRoom: true}
	line := display.ShowProgress(cmd.ErrOrStderr(), func() string {
		stage, done, total := eraser.Progress()
		return string(stage) + " " + display.ProgressBar(done, total)
	})
	report, err := eraser.FinishOrRenew(cmd.Context(), request)
	line.Stop()

	out := cmd.OutOrStdout()
	var missing, later []string
	for _, result := range report.Results {
		if result.In.String() == request.Entity && len(client.Schema().DroppedKeys(request.Entity)) == 0 {
			result.In = nil // the type's name says it
		}
		if result.Time != 0 {
			fmt.Fprintln(out, erasure.Line(request.Entity, result))
		}
		key := api.Quote(strings.Join(result.Parts, ","))
		if !result.Matched {
			missing = append(missing, key)
		}
		if result.HasLater {
			later = append(later, key)
		}
	}
	switch {
	case errors.Is(err, erasure.ErrTimeNeeded):
		return fmt.Errorf("%w. Nothing is erased. Give the erasure's time with --as-of or --repeat, or --now for a new request", err)
	case retry.IsFinalRefusal(err):
		return err
	case err != nil && request.Now:
		return fmt.Errorf("%w; run the command again without --now, which finishes these erasures and names the keys that still have events", err)
	case err != nil:
		return fmt.Errorf("%w; run the same command again", err)
	}

	found := len(report.Results) - len(missing)
	if len(report.Results) != 1 || found == 0 {
		fmt.Fprintf(out, "found and erased %d of %s of %s\n", found, words.Count(len(report.Results), "key"), request.Entity)
	}
	if len(missing) > 0 {
		fmt.Fprintf(out, "%d %s%s\n", len(missing), notFoundOpening, firstKeys(missing))
	}
	if report.Entities+report.Sequences > 0 {
		fmt.Fprintf(out, "also erased %s that held one, and removed %s from sequences and lists\n",
			words.Count(report.Entities, "other key"), words.Count(report.Sequences, "mention"))
	}
	if report.Incomplete > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "A bucket that spans the erasure can't be divided, so %s may have lost later events, "+
			"or still count erased ones if an earlier release made the erasure. "+
			"Those answers are incomplete until lately repair has covered the bucket. "+
			"If a key's line has a reach, they may need lately erase --now instead.\n", words.Count(report.Incomplete, "key"))
	}
	if report.OutdatesBackup {
		fmt.Fprintln(cmd.ErrOrStderr(), backfill.OutdatedBackup)
	}
	if len(request.Keys) > 0 && request.Keys[0].AsOf != 0 {
		return nil // a repeat's keys may be newer than the backup, and their later events are meant to stay
	}
	if len(later) > 0 {
		return fmt.Errorf(keptEventsOpening+"%s had since an earlier erasure: %s. That erasure is finished. To erase those events too, give --now",
			words.Count(len(later), "key"), firstKeys(later))
	}
	if missed := erasure.NotFound(client.Schema(), request.Entity, report); missed != nil {
		return errors.New(missed.Message)
	}
	return nil
}

// shownKeys is enough to show what is wrong with a file.
const shownKeys = 5

func firstKeys(keys []string) string {
	if len(keys) > shownKeys {
		return strings.Join(keys[:shownKeys], ", ") + ", ..."
	}
	return strings.Join(keys, ", ")
}

func keysToErase(ctx context.Context, client *transport.Client, args []string, path string, list ingest.KeyList) ([][]string, error) {
	s := client.Schema()
	entity := s.Entity(args[0])
	if path == "" || entity == nil {
		_, key, rest, err := splitKey(s, args)
		if err == nil && len(rest) > 0 {
			err = errors.New("erase takes one whole entity: its type and its key, and nothing after them; for many, give --file")
		}
		return [][]string{key}, err
	}
	if len(args) > 1 {
		return nil, errors.New("give a key or --file, and not both")
	}
	sources, _, release, err := openSources([]string{path})
	defer release()
	if err != nil {
		return nil, err
	}
	list.Entity = entity.Name
	for _, field := range entity.Key {
		list.Fields = append(list.Fields, s.FieldByID(field).Name)
	}
	keys, padded, err := list.Read(sources[0])
	if err == nil {
		err = refuseKnownPadded(ctx, client, entity.Name, padded)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// refuseKnownPadded returns an error if the spaces around a key are part of it. Dropping them would erase another entity.
func refuseKnownPadded(ctx context.Context, client *transport.Client, entity string, padded [][]string) error {
	known, err := (&erasure.Eraser{Cluster: client}).CountKnown(ctx, entity, padded)
	if err == nil && known > 0 {
		return fmt.Errorf("the cluster knows %s with the spaces around it that the file has: remove the spaces, or give --verbatim to keep them",
			words.Count(known, "key"))
	}
	return err
}
