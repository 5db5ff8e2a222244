package main

import (
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/tools/backup"
)

func TestAURLIsRefusedInThePlaceOfAPath(t *testing.T) {
	for line, isRefused := range map[string]bool{
		"backup --archive-key s3://b/k dir":  true,
		"import a.csv s3a://bucket/b.csv":    true,
		"import --rejects s3://b/bad a.csv":  true,
		"repair file:///tmp/a.csv":           true,
		"replay -o S3://b/out.parquet a.csv": true,
		"node --data nfs://host/data":        true,
		"certs s3://bucket/certs":            true,
		"schema apply https://host/s.yaml":   true,
		"backup ./s3://bucket":               false,
		"backup 2027-01-05T09:00:00Z":        false,
		"ask page https://host/path views":   false,
	} {
		root := newRootCommand()
		eachCommand(root, func(cmd *cobra.Command) { cmd.RunE = func(*cobra.Command, []string) error { return nil } })
		root.SetArgs(strings.Fields(line))
		if err := root.Execute(); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "not a URL") {
			t.Errorf("lately %s: %v", line, err)
		}
	}
}

func TestABackupNeverTakesAURLForADirectory(t *testing.T) {
	for location, isDir := range map[string]bool{"s3://bucket/monday": false, "gs://bucket/monday": false, "./s3://bucket": true, "2027-01-05T09:00:00Z": true} {
		if got, err := backupLocation(t.Context(), location, ""); (err == nil) != isDir || reflect.DeepEqual(got, backup.Dir(location)) != isDir {
			t.Errorf("%s gives %#v, %v", location, got, err)
		}
	}
}
