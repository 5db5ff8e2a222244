package dev

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestANodeHasStoppedWhenItsPauseReturns(t *testing.T) {
	sleeper, err := spawn(Process{Argv: []string{"sleep", "600"}, Log: filepath.Join(t.TempDir(), "log")}, nil, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = sleeper.kill() }()
	for range 200 {
		if err := sleeper.signal(syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", sleeper.process.Pid))
		if err != nil {
			t.Fatal(err)
		}
		if state := strings.Fields(string(stat))[2]; state != "T" {
			t.Fatalf("after its pause, the process is in state %s", state)
		}
		if err := sleeper.signal(syscall.SIGCONT); err != nil {
			t.Fatal(err)
		}
	}
}
