package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/daemon/front"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// transferTimeout is how long a caller may take to send a body, and again to take a reply.
	transferTimeout = 30 * time.Second
	firstReadBytes  = 4096
	// smallBytes is the largest check that may use the budget's reserve.
	smallBytes = 256 << 10
	// pooledBytes is the largest body whose buffers are kept for another request.
	pooledBytes = 512 << 10
	// requestOverhead stands for a waiting request's goroutine, buffers and answers.
	requestOverhead = 32 << 10
	// maxAnswerBytes bounds all the answers of one check, before they become JSON.
	maxAnswerBytes = api.MaxRequestBytes
)

// exchange is one request and its reply. Its buffers are reused.
type exchange struct {
	pool        *sync.Pool
	h           *Handler
	w           http.ResponseWriter
	r           *http.Request
	client      *transport.Client
	rights      wire.Rights     // the client's
	ctx         context.Context // for the client's call
	checkName   string          // from the path of a named check
	start       time.Time
	waited      time.Duration // in its socket, before the start
	dialWait    time.Duration // for its token's client, after the start
	early       *earlyBody    // what has been read of the body during that wait, or nil
	held        int64         // bytes of the budget
	oversized   bool          // it is the one request outside the budget
	answerBytes int
	status      int
	failure     *api.Error    // why the status is not 200
	answered    bool          // the check has answers, which it may have beside an unknown event
	slowAfter   time.Duration // a call that takes longer is logged; zero for those that no user waits for
	started     bool          // the reply's header is sent
	hasColumns  bool          // lists may follow the reply's JSON
	read        bool          // the body is read to its end

	body    []byte
	buffers apijson.Buffers
	answers []api.Answer
	out     apijson.Encoder
	holder  func(bytes int) *api.Error // holdAnswer, whose method value would be allocated for each check

	wasLarge bool // see takeBody
}

// Small requests are many and large ones few. In one pool, every exchange would come to hold a large one's buffers.
var smallExchanges, largeExchanges sync.Pool

func newExchange(h *Handler, w http.ResponseWriter, r *http.Request) *exchange {
	pool := &largeExchanges
	if r.ContentLength >= 0 && r.ContentLength < firstReadBytes {
		pool = &smallExchanges
	}
	x, reused := pool.Get().(*exchange)
	if !reused {
		x = new(exchange)
		x.holder = x.holdAnswer
	}
	x.pool, x.h, x.w, x.r, x.start, x.status = pool, h, w, r, time.Now(), http.StatusOK
	x.out.Reset(x)
	if r.Header.Get("Lately-Numbers") == "typed" {
		x.out.UseTypedNumbers()
	}
	return x
}

// takeBody returns the body for decoding, which copies it. A large one is then garbage while its events are on their way.
func (x *exchange) takeBody() []byte {
	body := x.body
	if len(body) > pooledBytes {
		x.body, x.wasLarge = nil, true
	}
	return body
}

func (x *exchange) release() {
	if x.wasLarge || len(x.body) > pooledBytes {
		x.body, x.buffers = nil, apijson.Buffers{}
	}
	if x.early != nil {
		x.early.release()
	}
	if x.out.HeldBytes() > pooledBytes {
		x.out = apijson.Encoder{}
	}
	x.buffers.Clear()
	clear(x.answers) // their items may be large
	x.releaseMemory()
	*x = exchange{pool: x.pool, body: x.body[:0], buffers: x.buffers, answers: x.answers, out: x.out, holder: x.holder}
	poison.Bytes(x.body)
	x.pool.Put(x)
}

// readBody reads the body within the budget. It is charged for bytes as they arrive, so a caller that announces a large
// body and then stalls holds little.
func (x *exchange) readBody(urgent bool) *api.Error {
	if call, isRead := x.w.(*front.Call); isRead {
		x.body, x.read, x.waited = append(x.body, call.Body...), true, socket.Waited(call.Conn, call.ReadAt)
		return x.hold(len(x.body)+requestOverhead+apijson.DecodedSize(x.body), urgent)
	}
	// Deadlines fail only on a writer that has no connection to wait for.
	connection := http.NewResponseController(x.w)
	_ = connection.SetReadDeadline(x.start.Add(x.h.transferTimeout))
	if encoding := x.r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return api.Errorf(api.CodeInvalid, "Content-Encoding: %s is not supported; send plain JSON", api.Quote(encoding))
	}
	body := &arrivingBody{token: security.BearerToken(x.r), interrupt: func() { _ = connection.SetReadDeadline(x.start) }}
	isLarge := x.r.ContentLength > smallBytes && x.r.ContentLength <= api.MaxRequestBytes
	if isLarge && !x.h.mayFit(body.token, x.r.ContentLength) {
		return errOverloaded
	}
	charged := 0
	defer x.h.arriving.leave(body)
	for {
		if max(int64(len(x.body)), x.r.ContentLength) > api.MaxRequestBytes {
			return api.Errorf(api.CodeTooLarge, "the body is over the limit of %d MiB", api.MaxRequestBytes>>20)
		}
		if len(x.body) == charged {
			if charged == smallBytes && isLarge && !x.h.arriving.expect(body, x.r.ContentLength) {
				return errOverloaded
			}
			mayUseReserve := urgent && len(x.body) < smallBytes
			more := min(max(len(x.body), firstReadBytes), api.MaxRequestBytes+1-len(x.body))
			if x.r.ContentLength > int64(len(x.body)) {
				more = min(more, int(x.r.ContentLength)+1-len(x.body)) // one more, to find its end
			}
			if err := x.hold(more, mayUseReserve); err != nil {
				return err
			}
			if !x.h.arriving.take(body, int64(more), mayUseReserve) {
				return errOverloaded
			}
			charged += more
			if charged > cap(x.body) {
				x.body = append(make([]byte, 0, charged), x.body...) // no larger than was charged for
			}
		}
		n, err := x.bodyReader().Read(x.body[len(x.body):charged])
		x.body = x.body[:len(x.body)+n]
		switch {
		case err == nil || len(x.body) > api.MaxRequestBytes:
		case x.h.arriving.leave(body): // any error ends the body
			return errOverloaded
		case errors.Is(err, io.EOF):
			x.read = true
			_ = connection.SetReadDeadline(time.Time{}) // or its passing would cancel a long call
			return x.holdDecoded(requestOverhead+apijson.DecodedSize(x.body), urgent && len(x.body) < smallBytes)
		case errors.Is(err, os.ErrDeadlineExceeded):
			return api.Errorf(api.CodeUnavailable, "the body did not arrive within %v", x.h.transferTimeout)
		default:
			return api.Errorf(api.CodeInvalid, "the body could not be read: %v", err)
		}
	}
}

// discardBody reads away a body that was refused, after the reply. Many HTTP clients read no reply until they have
// sent everything, and would otherwise see a reset connection in place of the refusal.
func (x *exchange) discardBody() {
	const maxDiscarded = 4 * api.MaxRequestBytes
	x.body, x.buffers = nil, apijson.Buffers{}
	x.releaseMemory()
	connection := http.NewResponseController(x.w)
	_ = connection.SetReadDeadline(x.start.Add(x.h.transferTimeout))
	if connection.Flush() == nil {
		_, _ = io.CopyN(io.Discard, x.bodyReader(), maxDiscarded)
	}
}

// offerColumns has the long lists among some answers follow the reply, if the caller wants that and the budget has room for them.
func (x *exchange) offerColumns(results ...api.CheckResult) {
	const maxColumnBytes, growth = 2 << 20, 8
	isLong := func(a api.Answer) bool { return a.Items.Len() > apijson.MaxRowItems }
	if x.r.Header.Get("Lately-Lists") != "columns" {
		return
	}
	hasLong := slices.ContainsFunc(results, func(r api.CheckResult) bool {
		return slices.ContainsFunc(r.Answers, isLong) || r.Shadow != nil && slices.ContainsFunc(r.Shadow.Answers, isLong)
	})
	if room := min(growth*x.answerBytes+smallBytes/4, maxColumnBytes); hasLong && x.hold(room, false) == nil {
		x.hasColumns = true
		x.out.UseColumns(room)
	}
}

func (x *exchange) fail(err *api.Error) {
	x.status = wire.HTTPStatus(err.Code)
	x.failure = err
	x.out.Failure(err, nil)
	x.finish()
}

// finish sends what is left of the reply.
func (x *exchange) finish() {
	x.out.AppendColumns()
	rest := x.out.Bytes()
	if !x.started {
		x.w.Header()["Content-Length"] = []string{strconv.Itoa(len(rest))}
	}
	_, isRead := x.w.(*front.Call)
	unread := !x.read && !isRead && x.r.ContentLength != 0
	if unread {
		_ = http.NewResponseController(x.w).EnableFullDuplex()
		x.w.Header().Set("Connection", "close")
	}
	if _, err := x.Write(rest); err == nil && unread {
		x.discardBody()
	}
}

var (
	contentTypeJSON    = []string{"application/json"}
	contentTypeColumns = []string{"application/vnd.lately.columns"}
	oneSecond          = []string{"1"}
	bearer             = []string{"Bearer"}
)

// Write sends a part of the reply, after the header if it is the first.
func (x *exchange) Write(part []byte) (int, error) {
	if !x.started {
		x.started = true
		header := x.w.Header()
		if header["Content-Type"] = contentTypeJSON; x.hasColumns {
			header["Content-Type"] = contentTypeColumns
		}
		switch x.status {
		case http.StatusTooManyRequests:
			header["Retry-After"] = oneSecond
		case http.StatusUnauthorized:
			header["Www-Authenticate"] = bearer
		}
		if _, hasDeadline := x.w.(*front.Call); !hasDeadline {
			_ = http.NewResponseController(x.w).SetWriteDeadline(time.Now().Add(x.h.transferTimeout))
		}
		x.w.WriteHeader(x.status)
	}
	return x.w.Write(part)
}
