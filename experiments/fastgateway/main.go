// Command fastgateway runs the gateway's handler under fasthttp, or with -plain under net/http alone, to compare their
// CPU for a check with that of "lately gateway". It is fasthttp's best case: it passes on no header, and keeps none of
// the limits on slow or large bodies.
package main

import (
	"bytes"
	"flag"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/socket"
)

// adaptor is a reused request and its ResponseWriter.
type adaptor struct {
	*fasthttp.RequestCtx
	request http.Request
	body    bytes.Reader
	header  http.Header
}

func (a *adaptor) Header() http.Header    { return a.header }
func (a *adaptor) WriteHeader(status int) { a.SetStatusCode(status) }

var adaptors = sync.Pool{New: func() any {
	a := &adaptor{header: http.Header{}}
	a.request = http.Request{Method: http.MethodPost, URL: &url.URL{Path: "/v1/check"}, Body: io.NopCloser(&a.body)}
	return a
}}

func main() {
	addr, listen, plain := flag.String("addr", "", "a node"), flag.String("listen", "", "where to serve"), flag.Bool("plain", false, "use net/http")
	flag.Parse()
	debug.SetGCPercent(4000) // about as rare as the gateway's collections
	unused := httpapi.NewConnections(1, slog.Default(), nil)
	gateway := httpapi.NewGateway(transport.Config{Addrs: []string{*addr}}, httpapi.Options{}, unused, slog.Default())
	tcp, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	listener := socket.Listener{Listener: tcp}
	if *plain {
		log.Fatal(http.Serve(listener, gateway))
	}
	log.Fatal(fasthttp.Serve(listener, func(ctx *fasthttp.RequestCtx) {
		a := adaptors.Get().(*adaptor)
		defer adaptors.Put(a)
		a.RequestCtx, a.request.ContentLength = ctx, int64(len(ctx.PostBody()))
		a.body.Reset(ctx.PostBody())
		ctx.SetContentType("application/json")
		gateway.ServeHTTP(a, &a.request)
	}))
}
