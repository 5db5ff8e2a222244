package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/words"
)

func newSchemaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schema",
		Short: "Show, check or change the schema",
		Args:  cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	var version uint32
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return conn.withAdmin(cmd.Context(), func(ctx context.Context, cluster *admin.Client) (err error) {
			var s *schema.Schema
			if cmd.Flags().Changed("version") {
				s, err = cluster.SchemaOfVersion(ctx, version)
			} else {
				s, err = cluster.Schema(ctx)
			}
			if err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(s.YAML())
			return err
		})
	}
	show := &cobra.Command{Use: "show", Short: "Print the cluster's schema, as a file that can be applied", Args: cobra.NoArgs, RunE: cmd.RunE}
	show.Flags().Uint32Var(&version, "version", 0, "print the earlier version `N`, which a reply or a logged decision names")
	cmd.AddCommand(
		show,
		&cobra.Command{Use: "check FILE", Short: "Check a schema file, without a cluster", Args: cobra.ExactArgs(1), RunE: runSchemaCheck},
		newSchemaApplyCommand(conn),
	)
	return cmd
}

// loadSchema returns a file's schema and its text.
func loadSchema(path string) (*schema.Schema, []byte, error) {
	return loadSchemaWith(schema.Parse, path)
}

func loadSchemaWith(parse func([]byte) (*schema.Schema, error), path string) (*schema.Schema, []byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	s, err := parse(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, text, nil
}

func runSchemaCheck(cmd *cobra.Command, args []string) error {
	s, _, err := loadSchema(args[0])
	if err != nil {
		return err
	}
	objects := 0
	for _, entity := range s.Entities {
		objects += len(entity.Objects)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s is valid. Fields: %d, entity types: %d, objects: %d.\n", args[0], len(s.AllFields()), len(s.Entities), objects)
	return nil
}

func newSchemaApplyCommand(conn *connection) *cobra.Command {
	var allowDrop, dryRun, yes bool
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Change the schema of a running cluster",
		Long: `Shows how FILE differs from the cluster's schema, then makes it the next version.
At a terminal it asks first.

A new object, or a raised keep, answers "complete: false" until time or
"lately import --only" has filled it. An object's meaning can't change in place:
add one under a new name.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, out := cmd.Context(), cmd.OutOrStdout()
			wanted, text, err := loadSchema(args[0])
			if err != nil {
				return err
			}
			var running *schema.Schema
			if err := conn.withAdmin(ctx, func(ctx context.Context, cluster *admin.Client) (err error) {
				running, err = cluster.Schema(ctx)
				return err
			}); err != nil {
				return err
			}

			_, changes, err := schema.Evolve(running, wanted, allowDrop)
			for _, change := range changes {
				fmt.Fprintln(out, change)
			}
			fetch := func(version uint32) (earlier *schema.Schema, err error) {
				err = conn.withAdmin(ctx, func(ctx context.Context, cluster *admin.Client) (err error) {
					earlier, err = cluster.SchemaOfVersion(ctx, version)
					return err
				})
				return earlier, err
			}
			switch err = cmp.Or(schema.RefuseStale(text, running, changes, fetch), err); {
			case err != nil:
				return err
			case dryRun:
				fmt.Fprintf(out, "%s, not applied: the schema stays at version %d.\n", words.Count(len(changes), "change"), running.Version)
				return nil
			case len(changes) > 0 && !yes && !agrees(cmd, "Apply these changes?"):
				return errors.New("nothing was applied")
			}

			// IfVersion makes sure that what is applied is the difference that was shown. Even without one, the call
			// waits for any shard that an earlier change hasn't reached.
			request := admin.SchemaRequest{YAML: string(wanted.YAML()), AllowDrop: allowDrop, IfVersion: running.Version}
			err = conn.withAdmin(ctx, func(ctx context.Context, cluster *admin.Client) error {
				result, err := cluster.ApplySchema(ctx, request)
				if err == nil && len(changes) == 0 {
					fmt.Fprintf(out, "No difference: the schema stays at version %d.\n", result.Version)
				} else if err == nil {
					fmt.Fprintf(out, "Applied: the schema is now at version %d.\n", result.Version)
				}
				return err
			})
			if err == nil && len(changes) > 0 {
				printIfBackupOutdated(cmd, conn)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&allowDrop, "allow-drop", false, "allow changes that discard saved data, or remove a check or one of its values")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show the difference")
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask")
	return cmd
}
