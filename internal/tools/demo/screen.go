package demo

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/latelydb/lately"
)

// style is an ANSI graphics code.
type style string

const (
	bold   style = "1"
	dim    style = "2"
	red    style = "1;31"
	green  style = "32"
	yellow style = "1;33"
)

type screen struct {
	out   io.Writer
	color bool
}

func (s screen) paint(how style, text string) string {
	if !s.color {
		return text
	}
	return "\x1b[" + string(how) + "m" + text + "\x1b[0m"
}

func (s screen) line(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

func (s screen) heading(text string) { s.line("\n%s", s.paint(bold, text)) }

func (s screen) attempt(card string, answer lately.Answer, took time.Duration) {
	how, verdict := green, "allowed"
	if answer.Value > cardLimit {
		how, verdict = red, "BLOCKED"
	}
	bar := strings.Repeat("#", int(min(max(answer.Value, 0), botAttempts)))
	s.line("   %-10s %2d %s %-12s %s", card, answer.Value, s.paint(how, fmt.Sprintf("%-13s %-8s", bar, verdict)),
		fmt.Sprintf("%s, epoch %d", answer.Served.Node, answer.Served.Epoch), short(took))
}

func short(d time.Duration) string {
	switch {
	case d >= time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d >= 10*time.Millisecond:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	}
	return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
}
