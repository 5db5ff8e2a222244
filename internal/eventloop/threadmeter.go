package eventloop

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"
)

// threadMeter reads how long the process's threads run, and how long they wait for a core. It keeps each thread's file in /proc
// open, since finding one costs far more than reading it.
type threadMeter struct {
	threads map[string]*meteredThread // by path
	// listed is how many threads Go had when they were last listed.
	listed int
	// waitsItsTurn is the opposite of what setPreempting last got.
	waitsItsTurn bool
}

type meteredThread struct {
	file        *os.File
	ran, waited time.Duration
	id          int
}

// read returns the times since the last call. Both are zero without Linux's /proc.
func (m *threadMeter) read() (ran, waited time.Duration) {
	if count, _ := runtime.ThreadCreateProfile(nil); count != m.listed {
		m.listed = count
		m.openNewThreads()
	}
	for path, t := range m.threads {
		before := *t
		if !t.update() {
			m.forget(path)
		}
		ran, waited = ran+t.ran-before.ran, waited+t.waited-before.waited
	}
	return ran, waited
}

func (m *threadMeter) openNewThreads() {
	if m.threads == nil {
		m.threads = map[string]*meteredThread{}
	}
	paths, _ := filepath.Glob("/proc/self/task/*") // it fails only for a malformed pattern
	for _, path := range paths {
		if m.threads[path] != nil {
			continue
		}
		if file, err := os.Open(path + "/schedstat"); err == nil {
			id, _ := strconv.Atoi(filepath.Base(path)) // the kernel has named it
			m.threads[path] = &meteredThread{file: file, id: id}
		}
	}
}

// update reports false for a thread that has ended.
func (t *meteredThread) update() bool {
	var text [64]byte
	size, _ := t.file.ReadAt(text[:], 0) // the file is shorter, which is an error too
	fields := bytes.Fields(text[:size])
	if len(fields) < 2 {
		return false
	}
	for i, total := range [...]*time.Duration{&t.ran, &t.waited} {
		nanoseconds, _ := strconv.ParseInt(string(fields[i]), 10, 64) // the kernel has written it
		*total = time.Duration(nanoseconds)
	}
	return true
}

// forget also has the threads listed again, since a new one may have taken this one's place in the count.
func (m *threadMeter) forget(path string) {
	_ = m.threads[path].file.Close() // it was only read
	delete(m.threads, path)
	m.listed = 0
}

// setPreempting says whether a thread that wakes may interrupt the one that has its core. Where nodes share a core, each
// interruption costs two switches, and delays answers that are half made.
func (m *threadMeter) setPreempting(preempts bool) {
	if preempts != m.waitsItsTurn {
		return // new threads inherit it
	}
	for _, t := range m.threads {
		setThreadPreempting(t.id, preempts)
	}
	m.waitsItsTurn = !preempts
}

// kernelSlice is how long a thread may keep a core from one that has woken. The kernel's default is about 3 ms, which a check would wait
// behind whatever can't pause: the collector, a TLS handshake, a status report. A much shorter one takes a loop's core too often.
const kernelSlice = 500 * time.Microsecond

// ShortenTimeSlices gives the process's threads kernelSlice, from Linux 6.12 on. It is for a process that runs one node.
func ShortenTimeSlices() {
	var m threadMeter
	defer m.close()
	m.openNewThreads()
	for _, t := range m.threads { // new ones inherit it
		setThreadPreempting(t.id, true)
	}
}

func (m *threadMeter) close() {
	for path := range m.threads {
		m.forget(path)
	}
}
