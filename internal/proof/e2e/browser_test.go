package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// browser drives one tab of a headless Chromium through the DevTools protocol, on a pair of pipes.
type browser struct {
	t        *testing.T
	commands *os.File
	replies  *bufio.Reader
	session  string
	lastID   int
}

type params = map[string]any

func openBrowser(t *testing.T) *browser {
	t.Parallel()
	return startBrowser(t)
}

// startBrowser is openBrowser for a test that is parallel already.
func startBrowser(t *testing.T) *browser {
	if testing.Short() {
		t.Skip("it waits for the page to refresh")
	}
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs chromium on the PATH")
	}
	cmd := exec.Command(program, "--headless", "--remote-debugging-pipe", "--user-data-dir="+t.TempDir(), "--disable-gpu",
		"--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic",
		"--ignore-certificate-errors") // the test's cluster has an authority of its own
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // or it refuses to start
	}
	theirIn, commands, err := os.Pipe()
	must(t, err)
	defer theirIn.Close()
	replies, theirOut, err := os.Pipe()
	must(t, err)
	defer theirOut.Close()
	var log strings.Builder
	cmd.ExtraFiles, cmd.Stderr = []*os.File{theirIn, theirOut}, &log // Wait then waits for its helper processes too
	must(t, cmd.Start())
	must(t, replies.SetReadDeadline(time.Now().Add(2*time.Minute)))
	t.Cleanup(func() {
		defer replies.Close()
		must(t, commands.Close()) // which tells it to quit
		if err := cmd.Wait(); err != nil {
			t.Logf("chromium: %v\n%s", err, &log)
		}
	})

	b := &browser{t: t, commands: commands, replies: bufio.NewReader(replies)}
	var tab struct{ TargetID, SessionID string }
	b.call("Target.createTarget", params{"url": "about:blank"}, &tab)
	b.call("Target.attachToTarget", params{"targetId": tab.TargetID, "flatten": true}, &tab)
	b.session = tab.SessionID
	b.call("Runtime.enable", nil, nil)
	b.call("Log.enable", nil, nil)
	b.call("Emulation.setDeviceMetricsOverride", params{"width": 1280, "height": 900, "deviceScaleFactor": 1, "mobile": false}, nil)
	return b
}

// call sends a command and waits for its result. A script error or a breach of the page's policy fails the test.
func (b *browser) call(method string, arguments params, result any) {
	b.t.Helper()
	b.lastID++
	command, err := json.Marshal(struct {
		ID      int    `json:"id"`
		Session string `json:"sessionId,omitempty"`
		Method  string `json:"method"`
		Params  params `json:"params,omitempty"`
	}{b.lastID, b.session, method, arguments})
	must(b.t, err)
	_, err = b.commands.Write(append(command, 0))
	must(b.t, err)
	for {
		text, err := b.replies.ReadBytes(0)
		must(b.t, err)
		var message struct {
			ID            int
			Method        string
			Params        struct{ Entry struct{ Source string } }
			Result, Error json.RawMessage
		}
		must(b.t, json.Unmarshal(text[:len(text)-1], &message))
		switch {
		case message.Error != nil, message.Method == "Runtime.exceptionThrown", message.Params.Entry.Source == "security":
			b.t.Fatalf("during %s: %s", method, text)
		case message.ID == b.lastID && result != nil:
			must(b.t, json.Unmarshal(message.Result, result))
			return
		case message.ID == b.lastID:
			return
		}
	}
}

// eval prints the value of a script, in which $ finds an element.
func (b *browser) eval(script string, args ...any) string {
	b.t.Helper()
	var reply struct {
		Result           struct{ Value any }
		ExceptionDetails json.RawMessage
	}
	expression := "{const $ = s => document.querySelector(s); " + fmt.Sprintf(script, args...) + "}"
	b.call("Runtime.evaluate", params{"expression": expression, "returnByValue": true}, &reply)
	if reply.ExceptionDetails != nil {
		b.t.Fatalf("%s: %s", expression, reply.ExceptionDetails)
	}
	return fmt.Sprint(reply.Result.Value)
}

// text returns what a user can read in an element.
func (b *browser) text(selector string) string {
	b.t.Helper()
	return b.eval(`$(%[1]q)?.checkVisibility() ? $(%[1]q).innerText : ''`, selector)
}

func (b *browser) await(selector, want string) {
	b.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !strings.Contains(b.text(selector), want); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s never showed %q; the page says:\n%s", selector, want, b.text("body"))
		}
	}
}

func (b *browser) fill(selector, value string) {
	b.t.Helper()
	b.eval(`$(%[1]q).value = %[2]q; for (const type of ['input', 'change']) $(%[1]q).dispatchEvent(new Event(type, {bubbles: true}))`, selector, value)
}

func (b *browser) click(selector string) {
	b.t.Helper()
	b.eval(`$(%q).click()`, selector)
}

// mouse moves, presses or releases the real pointer, over an element.
func (b *browser) mouse(action, selector string) {
	b.t.Helper()
	var x, y float64
	_, err := fmt.Sscan(b.eval(`$(%[1]q).scrollIntoView({block: 'nearest'}); const r = $(%[1]q).getBoundingClientRect(); (r.x + 4) + ' ' + (r.y + 4)`, selector), &x, &y)
	must(b.t, err)
	event := params{"type": action, "x": x, "y": y}
	if action != "mouseMoved" {
		event["button"], event["clickCount"] = "left", 1
	}
	b.call("Input.dispatchMouseEvent", event, nil)
}

// awaitRefresh returns once the page has drawn a status that it asked for after the call.
func (b *browser) awaitRefresh() {
	b.t.Helper()
	const drawn = `$('.figure polyline').points.length`
	before := b.eval(drawn + ` + 2`)
	for deadline := time.Now().Add(time.Minute); b.eval(drawn+` >= %s`, before) != "true"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("the page doesn't refresh, and says:\n%s", b.text("body"))
		}
	}
}

// keep saves a screenshot, which outlasts the test under -artifacts.
func (b *browser) keep(name string) {
	must(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name), b.screenshot(), 0o644))
}

func (b *browser) screenshot() []byte {
	var reply struct{ Data []byte }
	b.call("Page.captureScreenshot", params{"captureBeyondViewport": true}, &reply)
	return reply.Data
}
