package probe

import (
	"io"
	"net"
	"os"
	"slices"
	"time"
)

// Floors are waits that no store on this machine or network can beat, in milliseconds.
type Floors struct {
	RoundTripP50 float64 `json:"round_trip_p50_ms"`
	RoundTripP99 float64 `json:"round_trip_p99_ms"`
	FsyncP50     float64 `json:"fsync_p50_ms"`
	FsyncP99     float64 `json:"fsync_p99_ms"`
}

// timeIt tries an operation 300 times, or for a second, pausing so that each try finds the machine idle.
func timeIt(try func() error) (p50, p99 float64, err error) {
	var waits []float64
	for start := time.Now(); len(waits) < 300 && time.Since(start) < time.Second; time.Sleep(time.Millisecond) {
		before := time.Now()
		if err := try(); err != nil {
			return 0, 0, err
		}
		waits = append(waits, float64(time.Since(before).Microseconds())/1000)
	}
	slices.Sort(waits)
	return waits[len(waits)/2], waits[len(waits)*99/100], nil
}

// TimeFsync times overwriting 16 KiB of a file in dir and syncing it.
func (f *Floors) TimeFsync(dir string) error {
	file, err := os.CreateTemp(dir, "fsync")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	defer file.Close()
	block := make([]byte, 16<<10)
	f.FsyncP50, f.FsyncP99, err = timeIt(func() error {
		if _, err := file.WriteAt(block, 0); err != nil {
			return err
		}
		return syncData(file)
	})
	return err
}

// TimeLoopback times the echo of a small message over TCP on this machine.
func (f *Floors) TimeLoopback() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn) // a failure shows at the other end
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer conn.Close()
	message := make([]byte, 256)
	f.RoundTripP50, f.RoundTripP99, err = timeIt(func() error {
		if _, err := conn.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, message)
		return err
	})
	return err
}

// TimeRoundTrip times a call to other machines. The first call, which connects, isn't timed.
func (f *Floors) TimeRoundTrip(call func() error) (err error) {
	if err := call(); err != nil {
		return err
	}
	f.RoundTripP50, f.RoundTripP99, err = timeIt(call)
	return err
}
