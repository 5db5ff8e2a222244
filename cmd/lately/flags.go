package main

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/wire/api"
)

// timeFlag is a flag that takes a time as an event has it.
type timeFlag struct{ *time.Time }

func (f timeFlag) Type() string { return "TIME" }

func (f timeFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return f.Format(time.RFC3339Nano)
}

func (f timeFlag) Set(text string) (err error) {
	*f.Time, err = api.ParseTime(text)
	return err
}

// startFlag is a timeFlag for the start of a period, which may be the beginning of time although no event is that old.
type startFlag struct{ timeFlag }

func (f startFlag) Set(text string) error {
	start, err := time.Parse(time.RFC3339, text)
	if err != nil || start.UnixMilli() >= api.MinTimeMillis {
		return f.timeFlag.Set(text)
	}
	*f.Time = time.UnixMilli(0)
	return nil
}

// byteSize is a flag that takes 1500000, 1.5MB or 2GiB.
type byteSize int64

func (b *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	*b = byteSize(min(size, math.MaxInt64))
	return err
}

func (b *byteSize) String() string { return fmt.Sprint(int64(*b)) }

func (*byteSize) Type() string { return "SIZE" }

func addAllowHostFlag(cmd *cobra.Command, hosts *[]string) {
	cmd.Flags().StringSliceVar(hosts, "allow-host", nil, "without TLS, other public `NAMES` by which callers reach it, such as a load balancer's")
}
