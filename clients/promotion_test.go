//go:build clients

package clients_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// throughAPromotion gives a program the addresses of two regions. The first never hears of the promotion, and goes on serving.
func (b *bed) throughAPromotion(program ...string) {
	options, dir, key := b.options, b.t.TempDir(), filepath.Join(b.dir, "archive.key")
	b.must(os.WriteFile(key, []byte(strings.Repeat("a", 64)), 0o600))
	options.Nodes, options.NoInit = 1, true
	west := devtest.Start(b.t, options).Addrs()[0]
	options.NoInit = false
	options.NodeArgs = func(int) []string { return []string{"--certs", b.certs, "--archive", dir, "--archive-key", key} }
	east := devtest.Start(b.t, options).Addrs()[0]
	inWest := func(args ...string) []string {
		return append(append([]string{devtest.Binary(b.t)}, args...), "--addr", west, "--token", options.Token, "--ca", filepath.Join(b.certs, security.CAFile))
	}
	standby := kafkatest.Spawn(b.t, b.command(inWest("standby", dir, "--archive-key", key)...))
	for !strings.Contains(standby.Log(), "has caught up") {
		select {
		case <-standby.Exited:
			b.t.Fatal("lately standby has ended")
		case <-time.After(50 * time.Millisecond):
		}
	}
	standby.Kill() // so that the second region's count starts at 0

	cmd := b.command(program...)
	cmd.Env = append(cmd.Environ(), "LATELY_ADDR="+west+","+east)
	stdin, err := cmd.StdinPipe()
	b.must(err)
	stdout, err := cmd.StdoutPipe()
	b.must(errors.Join(err, cmd.Start()))
	var inFirst, inSecond int
	pay := func() {
		var tries int
		var complete bool
		_, err := fmt.Fprintln(stdin, rand.Text())
		b.must(err)
		_, err = fmt.Fscanln(stdout, &tries, &complete)
		b.must(err)
		switch {
		case complete && inSecond == 0 && tries == inFirst+1:
			inFirst++
		case !complete && tries == inSecond+1:
			inSecond++
		default:
			b.t.Fatalf("after %d payments in the first region and %d in the second, the count is %d (complete: %v)", inFirst, inSecond, tries, complete)
		}
	}
	for range 20 {
		pay()
	}
	if inSecond > 0 {
		b.t.Fatal("the standby has served before its promotion")
	}
	b.run(inWest("promote", "--old-region-is-off", "--without-archive")...)
	for inSecond < 50 { // or until the program's time is up
		pay()
		time.Sleep(10 * time.Millisecond)
	}
	b.t.Logf("the first region took %d more payments after the promotion", inFirst-20)
	b.must(errors.Join(stdin.Close(), cmd.Wait()))
}
