package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/jsonhttp"
)

const httpTimeout = 10 * time.Second

// callNode makes one of the few JSON requests that the binary protocol doesn't carry. Its errors are *api.Error.
func callNode(ctx context.Context, client jsonhttp.Client, addr, method, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, httpTimeout)
	defer cancel()
	stream, err := client.Open(ctx, addr, method, path, body)
	if invalid, ok := errors.AsType[*api.Error](err); ok {
		return invalid
	}
	if err == nil {
		_, err = jsonhttp.Decode(stream, reply)
	}
	if err != nil {
		return connectionError(addr, err)
	}
	return nil
}

// typedError gives back its type to an *api.Error that has been through package retry.
func typedError(err error) *api.Error {
	typed, ok := errors.AsType[*api.Error](err)
	if err != nil && !ok {
		return api.Errorf(api.CodeUnavailable, "%v", err)
	}
	return typed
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
		case http.StatusRequestEntityTooLarge:
			return api.Errorf(api.CodeTooLarge, "%s", refused.Message)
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
