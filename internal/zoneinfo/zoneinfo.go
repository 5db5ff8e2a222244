// Package zoneinfo holds the IANA time zone database, which is in the public domain. scripts/renew-zones renews it. The standard
// library's time/tzdata can't serve: it lags behind IANA, it yields to the machine's own files, and it doesn't give out a zone's rules.
package zoneinfo

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// Version is IANA's name for the database's release, such as 2026f.
//
//go:embed version.txt
var Version string

//go:embed zoneinfo.zip
var database string

var openDatabase = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(database), int64(len(database)))
})

// Rules returns a zone's rules, for time.LoadLocationFromTZData.
func Rules(name string) ([]byte, error) {
	zones, err := openDatabase()
	if err != nil {
		return nil, err
	}
	return fs.ReadFile(zones, name)
}

// Load is time.LoadLocation with this database.
func Load(name string) (*time.Location, error) {
	if name == "UTC" || name == "Local" {
		return time.LoadLocation(name)
	}
	rules, err := Rules(name)
	if err != nil {
		return nil, fmt.Errorf("unknown time zone %s", name)
	}
	return time.LoadLocationFromTZData(strings.Clone(name), rules)
}
