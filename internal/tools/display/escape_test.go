package display

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestPrintedJSONKeepsItsValueAndSaysNothingToTheTerminal(t *testing.T) {
	const key = "é\x1b\x7f\u009b2J\u202e\U000e0001\\"
	var out strings.Builder
	if err := JSON(&out, key); err != nil {
		t.Fatal(err)
	}
	if want := `"é\u001b\u007f\u009b2J\u202e\udb40\udc01\\"` + "\n"; out.String() != want {
		t.Errorf("printed %q, want %q", &out, want)
	}
	var back string
	if err := json.Unmarshal([]byte(out.String()), &back); err != nil || back != key {
		t.Errorf("it reads back as %q, with %v", back, err)
	}
}
