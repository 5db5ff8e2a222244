package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"github.com/latelydb/lately/internal/tools/display"
	"github.com/spf13/cobra"
)

// agrees asks a person at a terminal. A script has already decided, by running the command.
func agrees(cmd *cobra.Command, question string) bool {
	in := cmd.InOrStdin()
	if !display.IsTerminal(in) {
		return true
	}
	fmt.Fprint(cmd.ErrOrStderr(), question, " [y/N] ")
	answer := make(chan string, 1)
	go func() { answer <- readLine(in) }()
	select {
	case line := <-answer:
		return strings.EqualFold(line, "y") || strings.EqualFold(line, "yes")
	case <-cmd.Context().Done():
		return false
	}
}

func readLine(in io.Reader) string {
	line, _ := bufio.NewReader(in).ReadString('\n')
	return strings.TrimSpace(line)
}

// agreesToRisk is agrees for a step that can't be undone, to which a script must agree with a flag instead.
func agreesToRisk(cmd *cobra.Command, question string) bool {
	return display.IsTerminal(cmd.InOrStdin()) && agrees(cmd, question)
}
