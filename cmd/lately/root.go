package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/buildinfo"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "lately",
		Short: "What has this card done lately?",
		Long: `Lately answers windowed questions about one entity inside a live request:
how many attempts in the last minute, how many merchants in the last day.

New here? Run "lately demo".`,
		Version:       buildinfo.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,

		PersistentPreRunE: refuseURLs,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see \"%s --help\")", err, cmd.CommandPath())
	})
	cobra.EnableCommandSorting = false

	addGroup(root, "Try it", newDemoCommand(), newDevCommand())

	addGroup(root, "Work with data", newRecordCommand(), newAskCommand(), newCheckCommand(), newConsumeCommand(), newImportCommand(), newLoadCommand(), newTopUpCommand(), newRepairCommand(), newReplayCommand(), newEraseCommand(), newSchemaCommand())

	addGroup(root, "Keep it safe", newBackupCommand(), newRestoreCommand(), newStandbyCommand(), newPromoteCommand(), newReleaseCommand(), newGiveUpCommand(), newRecoverCommand(), newReinstateCommand(), newVouchCommand())

	addGroup(root, "Run a cluster", newCertsCommand(), newNodeCommand(), newInitCommand(),
		newDrainCommand(), newRemoveCommand(), newMovesCommand(), newTokenCommand(), newGatewayCommand())

	addGroup(root, "Look inside", newStatusCommand(), newTopCommand())

	addGroup(root, "Measure and prove", newBenchCommand(), newVerifyCommand())

	root.AddCommand(newVersionCommand())
	refuseUnknownHelpTopics(root)
	explainArgs(root)
	listFlagsBySection(root)
	return root
}

// explainArgs adds a command's usage line to any complaint about its arguments.
func explainArgs(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w\nUsage: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
	for _, sub := range cmd.Commands() {
		explainArgs(sub)
	}
}

// addGroup lists commands under one heading of the help text.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}
