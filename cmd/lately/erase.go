package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/display"
	"github.com/latelydb/lately/internal/tools/history"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

func newEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase ENTITY [KEY...]",
		Short: "Erase entities, and their keys wherever others hold them",
		Long: `Erases an entity, as durably as any write. No retry or import of its earlier events
brings it back; events that happen later start it afresh. If it has an event that
is stamped ahead of the clock, the erasure reaches as far as that stamp, so new
events may be rejected as erased for up to a minute.

It then searches the cluster for the key. Entities whose keys of several fields
hold it are erased too, and sequences and lists lose that value. An erased card
still counts among a device's cards until it expires there, and backups that were
made earlier still hold it.

One search serves thousands of keys, so give many at once, with --file.`,
		Example: "  lately erase account a1\n  lately erase card --file cards.txt",
		Args:    cobra.MinimumNArgs(1),
	}
	conn := addConnectionFlags(cmd)
	path := cmd.Flags().String("file", "", "erase the keys in this CSV `FILE`, one to a line; \"-\" is standard input")
	var list ingest.KeyList
	cmd.Flags().StringVar(&list.Encoding, "encoding", "", "the `NAME` of the file's encoding, such as windows-1252 (default UTF-8)")
	cmd.Flags().BoolVar(&list.Verbatim, "verbatim", false, "take the file's keys as they are, even 4021.0 or with spaces")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := conn.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		entity, keys, err := keysToErase(client.Schema(), args, *path, list)
		if err != nil {
			return err
		}
		return erase(cmd, client, entity, keys, *path != "")
	}
	return cmd
}

// erase erases the entities, searches for their keys in others, and says what it has done.
func erase(cmd *cobra.Command, client *transport.Client, entity *schema.Entity, keys [][]string, fromFile bool) error {
	searches := history.Mentioned(client.Codec(), entity)
	job := history.NewJob(client, nil, nil, history.Options{})
	line := display.ShowProgress(cmd.ErrOrStderr(), func() string { return jobProgress(job) })
	err := job.Erase(cmd.Context(), entity.Name, keys)
	var reached history.Erasure
	var behind string
	if err == nil && searches && client.Map().Rules >= codec.RulesV2 {
		behind, err = job.AwaitStreams(cmd.Context())
		if err == nil {
			reached, err = job.EraseMentions(cmd.Context())
		}
	}
	line.Stop()
	if err != nil {
		return fmt.Errorf("%w; run the same command again", err)
	}
	out := cmd.OutOrStdout()
	if !fromFile {
		fmt.Fprintln(out, "erased", entity.Name, display.Printable(strings.Join(keys[0], ",")))
	} else {
		fmt.Fprintf(out, "erased %s of %s\n", words.Count(len(keys), "key"), entity.Name)
	}
	if reached != (history.Erasure{}) {
		fmt.Fprintf(out, "also erased %s that held one, and removed %s from sequences and lists\n",
			words.Count(int(reached.Entities), "longer key"), words.Count(int(reached.Sequences), "mention"))
	}
	if searches && client.Map().Rules < codec.RulesV2 {
		fmt.Fprintln(out, "Other entities may still hold the key: run this again once every node is upgraded.")
	}
	if client.Map().Rules >= codec.RulesV2 {
		for _, line := range job.AdviseAfterErasure(cmd.Context()) {
			fmt.Fprintln(cmd.ErrOrStderr(), line)
		}
	}
	if behind != "" {
		return fmt.Errorf("the stream %s is behind, and can still bring the key into other entities: run this again once it has caught up", behind)
	}
	return nil
}

func keysToErase(s *schema.Schema, args []string, path string, list ingest.KeyList) (*schema.Entity, [][]string, error) {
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
	keys, err := list.Read(sources[0])
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return entity, keys, nil
}
