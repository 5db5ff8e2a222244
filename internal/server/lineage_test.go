package server_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/retry"
)

// addToken changes the catalog that the node at an address reaches.
func (c *cluster) addToken(name, addr string) error {
	token := shardmap.Token{Name: name, Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(name))), Rights: []string{"read"}}
	return c.Admin().At(addr).AddToken(c.ctx(), token)
}

// passOnFirstNodesMap has n2 and n3 fetch it past the cut, as they would from a new node that reaches both sides.
func (c *cluster) passOnFirstNodesMap() {
	m := c.currentMap()
	for _, addr := range c.Addrs()[1:] {
		node, hint := c.Admin().At(addr).Of(m.Cluster).From(c.Addrs()[0]), map[string]any{"addr": c.Addrs()[0], "since": uint64(math.MaxUint64)}
		c.must(retry.Every(50*time.Millisecond, retry.NeverFinal).Until(c.ctx(), func(ctx context.Context) error {
			var theirs shardmap.Delta
			err := node.Call(ctx, http.MethodPost, "/v1/peer/map", hint, &theirs)
			if err == nil && theirs.Version < m.Version {
				err = fmt.Errorf("%s has version %d of the map, and n1 has %d", addr, theirs.Version, m.Version)
			}
			return err
		}))
	}
}

func (c *cluster) expectToken(name string) {
	c.t.Helper()
	for _, addr := range c.Addrs() {
		list, err := c.Admin().At(addr).Tokens(c.ctx())
		c.must(err)
		if !slices.ContainsFunc(list.Tokens, func(t admin.TokenName) bool { return t.Name == name }) {
			c.t.Errorf("%s lacks the token %q, and has %v", addr, name, list.Tokens)
		}
	}
}

func TestABusyCatalogThatWasGivenUpUndoesNoChange(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.recoverOnFirstNode()
	c.must(c.addToken("after", c.Addrs()[0]))
	for i := range 50 {
		c.must(c.addToken(fmt.Sprint("lost", i), c.Addrs()[1]))
	}
	network.Heal(true)
	c.awaitSettled(3)
	c.expectToken("after")
}

func TestACatalogThatHearsOfItsSuccessorUndoesNoChange(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t)
	c.must(c.addToken("lost", c.Addrs()[1]))
	c.recoverOnFirstNode()
	c.passOnFirstNodesMap()
	c.must(c.addToken("after", c.Addrs()[0]))
	if c.addToken("refused", c.Addrs()[1]) == nil {
		t.Error("the catalog that was given up took a change")
	}
	network.Heal(true)
	c.awaitSettled(3)
	c.expectToken("after")
}

func TestACatalogThatWasGivenUpIsRecoveredIfItsSuccessorIsLost(t *testing.T) {
	c, _ := startWithFirstNodeCutOff(t)
	c.recoverOnFirstNode()
	c.must(c.addToken("after", c.Addrs()[0]))
	c.passOnFirstNodesMap()
	c.kill("n1")
	c.addrs = c.Addrs()[1:]
	if out := c.succeeds("recover", "--accept-loss"); !strings.Contains(out, "The catalog: go on") {
		t.Errorf("the plan was:\n%s", out)
	}
	c.expectToken("after")
}
