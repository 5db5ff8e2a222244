//go:build !linux

package load

import "time"

type sleeper struct{}

func newSleeper() (*sleeper, error) { return &sleeper{}, nil }

func (*sleeper) Sleep(d time.Duration) error {
	time.Sleep(d)
	return nil
}

func (*sleeper) Close() error { return nil }
