package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/tools/history"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

func newEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase ENTITY [KEY...]",
		Short: "Erase entities, and their keys wherever others hold them",
		Long: `Erases an entity, as durably as any write. No retry or import of its earlier events
brings it back; events that happen later start it afresh. The command says how
many of the keys it found, and fails if it found none, as when it is run again.

It then searches the cluster for the key. Entities whose keys of several fields
hold it are erased too, and sequences and lists lose that value. An erased card
still counts among a device's cards until it expires there, and backups that were
made earlier still hold it.

One search serves thousands of keys, so give many at once, with --file.`,
		Example: "  lately erase account a1\n  lately erase card --file cards.txt",
		Args:    cobra.MinimumNArgs(1),
	}
	conn := addConnectionFlags(cmd)
	path := cmd.Flags().String("file", "", "erase the keys in this `FILE`: one to a line, or a CSV column that has the key field's name; \"-\" is standard input")
	var list ingest.KeyList
	cmd.Flags().StringVar(&list.Encoding, "encoding", "", "the `NAME` of the file's encoding, such as windows-1252 (default UTF-8)")
	cmd.Flags().BoolVar(&list.Verbatim, "verbatim", false, "take the file's keys as they are, even 4021.0 or with spaces")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		entity, keys, err := keysToErase(cmd.Context(), client, args, *path, list)
		if err != nil {
			return err
		}
		return erase(cmd, client, entity, keys)
	}
	return cmd
}

// erase erases the entities, removes their keys from others, and says what it has done.
func erase(cmd *cobra.Command, client *transport.Client, entity *schema.Entity, keys [][]string) error {
	ctx, rules := cmd.Context(), client.Map().Rules
	isMentioned := history.Mentioned(client.Codec(), entity)
	job := history.NewJob(client, nil, nil, history.Options{})
	line := display.ShowProgress(cmd.ErrOrStderr(), func() string { return jobProgress(job) })
	var reached history.Erasure
	matches, err := job.FindKeys(ctx, entity.Name, keys)
	if err == nil {
		err = job.Erase(ctx, entity.Name, keys)
	}
	if err == nil && isMentioned {
		reached, err = job.EraseMentions(ctx, rules)
	}
	line.Stop()
	if err != nil {
		return fmt.Errorf("%w; run the same command again", err)
	}

	out := cmd.OutOrStdout()
	printMatches(out, entity.Name, keys, matches)
	if reached != (history.Erasure{}) {
		fmt.Fprintf(out, "also erased %s that held one, and removed %s from sequences and lists\n",
			words.Count(int(reached.Entities), "longer key"), words.Count(int(reached.Sequences), "mention"))
	}
	for _, line := range job.AdviseAfterErasure(ctx) {
		fmt.Fprintln(cmd.ErrOrStderr(), line)
	}
	if isMentioned && rules < codec.RulesV3 {
		fmt.Fprintln(out, "Late events can still bring the keys into other entities: run this again once every node is upgraded.")
	}
	if matches.Held > 0 || reached != (history.Erasure{}) {
		return nil
	}
	// An erasure is recorded whether or not its key matches, so an earlier one is no sign that the keys are right.
	advice := "check"
	if matches.Earlier > 0 {
		advice = "unless an earlier run found them, check"
	}
	return fmt.Errorf("nothing matched: %s that these are keys of %s, written exactly as their events had them. "+
		"If they are, nothing more is needed, since their earlier events are now rejected", advice, entity.Name)
}

// shownMissingKeys is enough to show what is wrong with a file.
const shownMissingKeys = 5

func printMatches(out io.Writer, entity string, keys [][]string, m history.Matches) {
	if len(keys) == 1 && m.Held == 1 {
		fmt.Fprintln(out, "erased", entity, display.Printable(strings.Join(keys[0], ",")))
		return
	}
	fmt.Fprintf(out, "found and erased %d of %s of %s\n", m.Held, words.Count(m.Held+len(m.Missing), "key"), entity)
	if len(m.Missing) == 0 {
		return
	}
	var shown []string
	for _, key := range m.Missing[:min(len(m.Missing), shownMissingKeys)] {
		shown = append(shown, api.Quote(strings.Join(key, ",")))
	}
	if len(m.Missing) > shownMissingKeys {
		shown = append(shown, "...")
	}
	fmt.Fprintf(out, "%d not found: %s\n", len(m.Missing), strings.Join(shown, ", "))
	if m.Earlier > 0 {
		fmt.Fprintf(out, "%d of those named in an earlier erasure\n", m.Earlier)
	}
}

func keysToErase(ctx context.Context, client *transport.Client, args []string, path string, list ingest.KeyList) (*schema.Entity, [][]string, error) {
	s := client.Schema()
	entity := s.Entity(args[0])
	if path == "" || entity == nil {
		entity, key, rest, err := splitKey(s, args)
		if err == nil && len(rest) > 0 {
			err = errors.New("erase takes one whole entity: its type and its key, and nothing after them; for many, give --file")
		}
		return entity, [][]string{key}, err
	}
	if len(args) > 1 {
		return nil, nil, errors.New("give a key or --file, and not both")
	}
	sources, _, release, err := openSources([]string{path})
	defer release()
	if err != nil {
		return nil, nil, err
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
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return entity, keys, nil
}

// refuseKnownPadded returns an error if the spaces around a key are part of it. Dropping them would erase another entity.
func refuseKnownPadded(ctx context.Context, client *transport.Client, entity string, padded [][]string) error {
	padded = slices.DeleteFunc(padded, func(key []string) bool {
		_, invalid := client.Codec().Key(entity, key) // as a number with spaces is
		return invalid != nil
	})
	matches, err := history.NewJob(client, nil, nil, history.Options{}).FindKeys(ctx, entity, padded)
	if known := matches.Held + matches.Earlier; err == nil && known > 0 {
		return fmt.Errorf("the cluster knows %s with the spaces around it that the file has: remove the spaces, or give --verbatim to keep them",
			words.Count(known, "key"))
	}
	return err
}
