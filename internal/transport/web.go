package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// A node that hasn't answered after this long gets company.
	askNextAfter     = 100 * time.Millisecond
	webTimeout       = 10 * time.Second
	maxWebReplyBytes = 256 << 20
)

// webClient makes the few JSON requests that the binary protocol doesn't carry.
type webClient struct {
	http.Client
	scheme, token string
}

func newWebClient(config Config) *webClient {
	w := &webClient{scheme: "http", token: config.Token}
	if config.TLS != nil {
		w.scheme = "https"
	}
	w.Timeout = webTimeout
	w.Transport = &http.Transport{
		TLSClientConfig: config.TLS.Clone(), DialContext: config.DialContext, TLSHandshakeTimeout: webTimeout,
		MaxIdleConns: 2, IdleConnTimeout: 2 * time.Second,
	}
	return w
}

func (w *webClient) call(ctx context.Context, addr, method, path string, body, reply any) *api.Error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return api.Errorf(api.CodeInvalid, "%v", err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, w.scheme+"://"+addr+path, &encoded)
	if err != nil {
		return api.Errorf(api.CodeInvalid, "address %s: %v", api.Quote(addr), err)
	}
	request.Header.Set("Content-Type", "application/json")
	if w.token != "" {
		request.Header.Set("Authorization", "Bearer "+w.token)
	}
	response, err := w.Do(request)
	if err != nil {
		return connectionError(addr, errors.Unwrap(err)) // without the URL around it
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return connectionError(addr, wire.Refusal(response))
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxWebReplyBytes)).Decode(reply); err != nil {
		return api.Errorf(api.CodeUnavailable, "the reply from %s: %v", addr, err)
	}
	return nil
}

// askAny asks the nodes in turn until one answers, without waiting long for a silent one.
func askAny(ctx context.Context, addrs []string, ask func(ctx context.Context, addr string) *api.Error) *api.Error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *api.Error, len(addrs))
	var failure *api.Error
	for started, failed := 0, 0; failed < len(addrs); {
		var impatience <-chan time.Time
		if started < len(addrs) {
			go func(addr string) { results <- ask(ctx, addr) }(addrs[started])
			started++
			impatience = time.After(askNextAfter)
		}
		select {
		case <-impatience:
		case err := <-results:
			if err == nil {
				return nil
			}
			if failed++; failure == nil || !err.Retryable {
				failure = err
			}
		}
	}
	return failure
}

// persist tries until it succeeds, it fails for good, or ctx ends.
func persist(ctx context.Context, try func() *api.Error) *api.Error {
	var failure *api.Error
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		err := try()
		if err == nil {
			return nil
		}
		if failure == nil || ctx.Err() == nil { // a try that ctx cut short says less than the one before
			failure = err
		}
		if !err.Retryable || !sleep(ctx, pause) {
			return failure
		}
	}
}

// connectionError explains a failure to reach a node. It is retryable unless
// the caller's configuration is at fault.
func connectionError(node string, err error) *api.Error {
	if refused, ok := errors.AsType[*wire.RefusedError](err); ok {
		switch refused.StatusCode {
		case http.StatusUnauthorized:
			return api.Errorf(api.CodeUnauthenticated, "%s: %s", node, refused.Message)
		case http.StatusForbidden:
			return api.Errorf(api.CodeForbidden, "%s: %s", node, refused.Message)
		case http.StatusBadRequest:
			return &api.Error{Code: api.CodeUnavailable, Message: fmt.Sprintf("%s: %v", node, err)}
		}
	}
	failure := api.Errorf(api.CodeUnavailable, "%s: %v", node, err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, plain := errors.AsType[tls.RecordHeaderError](err)
	failure.Retryable = !untrusted && !plain && !errors.Is(err, http.ErrSchemeMismatch)
	return failure
}

// sleep reports whether the whole pause passed before ctx ended.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return true
	case <-ctx.Done():
		return false
	}
}
