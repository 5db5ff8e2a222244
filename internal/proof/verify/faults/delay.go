package faults

import (
	"bytes"
	"io"
	"time"
)

// Delay makes all that a node sends arrive that much later, to its peers and to clients. Zero ends it.
func (n *Network) Delay(node int, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[node] = delay
}

// delayLine passes bytes on late, and in order. Later ones don't wait for the earlier ones' delays as well.
type delayLine struct {
	packets chan packet
	drained chan struct{}
}

type packet struct {
	data []byte
	due  time.Time
}

// newDelayLine calls broken if dst fails, and drops the rest.
func newDelayLine(dst io.Writer, broken func()) *delayLine {
	const inFlight = 1024
	l := &delayLine{packets: make(chan packet, inFlight), drained: make(chan struct{})}
	go func() {
		defer close(l.drained)
		for p := range l.packets {
			time.Sleep(time.Until(p.due))
			if _, err := dst.Write(p.data); err != nil {
				broken()
			}
		}
	}()
	return l
}

func (l *delayLine) send(data []byte, delay time.Duration) {
	l.packets <- packet{bytes.Clone(data), time.Now().Add(delay)}
}

// close returns once all that was sent has been passed on.
func (l *delayLine) close() {
	close(l.packets)
	<-l.drained
}
