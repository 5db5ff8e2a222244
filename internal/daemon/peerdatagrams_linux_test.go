package daemon_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
)

var sentFramesAsDatagrams = regexp.MustCompile(`\nlately_peer_datagrams_sent_total{kind="frame"} [1-9]`)

func TestNodesConfirmChecksInDatagramsAlsoAfterARestart(t *testing.T) {
	start(t, dev.Options{}).expectDatagramsBetweenNodes("http://", "")
}

func TestSecureNodesConfirmChecksInDatagramsAlsoAfterARestart(t *testing.T) {
	c, _, tokens := startSecure(t)
	c.expectDatagramsBetweenNodes("https://", tokens["admin"])
}

func (c *cluster) expectDatagramsBetweenNodes(scheme, token string) {
	client, web := c.dialWithDatagrams(token), &http.Client{Transport: &http.Transport{TLSClientConfig: c.options.TLS, DisableKeepAlives: true}}
	c.kill("n1")
	c.restart("n1")
	for _, addr := range c.Addrs() {
		c.eventually(func(ctx context.Context) error {
			_, _ = askAll(ctx, client) // it may fail until n1 is back
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+addr+"/metrics", nil)
			c.must(err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := web.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if page, _ := io.ReadAll(response.Body); !sentFramesAsDatagrams.Match(page) {
				return errors.New(addr + " has sent its peers no frame as a datagram")
			}
			return nil
		})
	}
	c.verify(client)
}
