package display

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

// ProgressLine shows how far a command has come: as one line that changes on a terminal, and else as a line every
// two seconds.
type ProgressLine struct {
	out  io.Writer
	live bool // out is a terminal

	mu      sync.Mutex // orders writes to out
	quit    chan struct{}
	showing sync.WaitGroup
}

// ShowProgress shows what describe returns, again and again until Stop is called.
func ShowProgress(out io.Writer, describe func() string) *ProgressLine {
	p := &ProgressLine{out: out, live: IsTerminal(out), quit: make(chan struct{})}
	interval, layout := 2*time.Second, "%s\n"
	if p.live {
		interval, layout = 100*time.Millisecond, "%s"
	}
	p.showing.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				p.Printf(layout, describe())
			case <-p.quit:
				p.Printf("")
				return
			}
		}
	})
	return p
}

// Stop takes the line away.
func (p *ProgressLine) Stop() {
	close(p.quit)
	p.showing.Wait()
}

// Printf writes a message in the line's place; the line comes back below it.
func (p *ProgressLine) Printf(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.live {
		format = "\r\x1b[K" + format
	}
	fmt.Fprintf(p.out, format, args...)
}

// IsTerminal reports whether a reader or writer is a terminal.
func IsTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// ProgressBar draws done out of total, as in "[=====     ]  50%".
func ProgressBar(done, total int64) string {
	const width = 20
	share := min(float64(done)/float64(max(total, 1)), 1)
	return fmt.Sprintf("[%-*s] %3.0f%%", width, strings.Repeat("=", int(share*width)), 100*share)
}
