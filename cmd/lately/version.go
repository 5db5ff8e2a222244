package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/buildinfo"
	"github.com/latelydb/lately/internal/zoneinfo"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "lately %s (%s, %s/%s, time zones %s)\n",
				buildinfo.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, zoneinfo.Version)
			return err
		},
	}
}
