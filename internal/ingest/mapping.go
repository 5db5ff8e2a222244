package ingest

import (
	"fmt"
	"time"
	_ "time/tzdata" // --time-zone works on machines without a zone database

	"github.com/spf13/pflag"
)

// Mapping says where an event's ID, time and fields come from, and how they are written. The zero Mapping takes
// each from the column of its own name.
type Mapping struct {
	Rename   map[string]string // columns, and the fields that they mean
	TimeZone string            // of times without an offset, which are otherwise bad
}

// AddFlags declares a flag for each setting.
func (m *Mapping) AddFlags(flags *pflag.FlagSet) {
	flags.StringToStringVar(&m.Rename, "rename", nil, "read a column as a field, `COLUMN=FIELD`")
	flags.StringVar(&m.TimeZone, "time-zone", "", "the `ZONE` of times without an offset (UTC, Europe/Paris)")
}

func (m *Mapping) zone() (*time.Location, error) {
	if m.TimeZone == "" {
		return nil, nil
	}
	zone, err := time.LoadLocation(m.TimeZone)
	if err != nil {
		return nil, fmt.Errorf("--time-zone: %w", err)
	}
	return zone, nil
}
