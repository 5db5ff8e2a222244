package testnet

import (
	"time"

	"github.com/latelydb/lately/internal/proof/bench/report"
)

// SlowDisk makes other programs' calls of fsync and fdatasync wait before the kernel carries them out.
type SlowDisk struct {
	Delay time.Duration
	// Waits has how long each call was really held.
	Waits report.Histogram
}
