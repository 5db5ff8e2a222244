package datagram

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownAResetWithoutAKeyEndsAChannel(t *testing.T) {
	bug := knownbug.Open(t, "a-channels-reset-is-not-authenticated")
	p := openPair()
	p.expect(t, 0, Opened)
	p.atClient(append(appendPrefix(nil, kindReset, p.caller.id), byte(Forgotten)))
	if slices.Contains(p.events, Forgotten) {
		bug.Error("the client believed a reset that its node never sent")
	}
}
