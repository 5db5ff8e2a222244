package httpapi

import (
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/time/rate"

	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// A call is slow if it takes longer than 99% of its kind should: slowWrite if it waits for the disk, else slowCheck.
	slowCheck = 8 * time.Millisecond
	slowWrite = 100 * time.Millisecond

	// Each kind of line may be written in a burst of burstLines, and then at its own rate. A healthy node that is busy
	// has slow calls all the time, so their rate is the lowest.
	burstLines           = 100
	slowLinesPerSecond   = 1
	failedLinesPerSecond = 10

	// maxLoggedBytes is the most of a caller's text that a line holds.
	maxLoggedBytes = 128

	// requestIDHeader is X-Request-ID as a key of an http.Header.
	requestIDHeader = "X-Request-Id"
	// requestNumberHeader lets a client tell which request a reply answers.
	requestNumberHeader = "Lately-Request-Number"
)

// echoRequestID copies a request's X-Request-ID and its number to its reply. net/http has already refused a value with a line break.
func echoRequestID(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		copyRequestID(w, r)
		next.ServeHTTP(w, r)
	})
}

func copyRequestID(w http.ResponseWriter, r *http.Request) {
	for _, name := range [...]string{requestIDHeader, requestNumberHeader} {
		if values := r.Header[name]; len(values) > 0 {
			w.Header()[name] = values[:1:1]
		}
	}
}

// callLog logs slow and failed calls. Each kind has its own limit, so that a caller with a wrong token can't keep an
// outage out of the log.
type callLog struct {
	log                   *slog.Logger
	slow, failed, refused limitedLine
}

type limitedLine struct {
	message string
	limiter *rate.Limiter
	// skipped counts the calls that the limit has kept out of the log since the last line.
	skipped atomic.Int64
}

func newCallLog(log *slog.Logger) *callLog {
	return &callLog{
		log:     log,
		slow:    limitedLine{message: "slow call", limiter: rate.NewLimiter(slowLinesPerSecond, burstLines)},
		failed:  limitedLine{message: "failed call", limiter: rate.NewLimiter(failedLinesPerSecond, burstLines)},
		refused: limitedLine{message: "refused call", limiter: rate.NewLimiter(failedLinesPerSecond, burstLines)},
	}
}

// add logs a finished call if it was slow or has failed.
func (l *callLog) add(x *exchange, path string, took time.Duration) {
	var line *limitedLine
	failure := x.firstFailure()
	switch {
	case failure != nil && failure.Retryable:
		line = &l.failed
	case failure != nil:
		line = &l.refused
	case x.slowAfter > 0 && took > x.slowAfter:
		line = &l.slow
	default:
		return
	}
	if !line.limiter.AllowN(x.start.Add(took), 1) {
		line.skipped.Add(1)
		return
	}
	attrs := append(x.describe(path, took), describeFailure(failure)...)
	if skipped := line.skipped.Swap(0); skipped > 0 {
		attrs = append(attrs, slog.Int64("skipped", skipped))
	}
	l.log.LogAttrs(x.r.Context(), slog.LevelWarn, line.message, attrs...)
}

// firstFailure returns the error of the first value that a partial check could not answer, or else the call's. The value's
// comes first because it names the shard and the node, which the error of the check's event doesn't.
func (x *exchange) firstFailure() *api.Error {
	for i := 0; x.answered && i < len(x.answers); i++ {
		if err := x.answers[i].Err; err != nil && (err.Retryable || x.failure == nil) {
			return err
		}
	}
	return x.failure
}

func (x *exchange) describe(path string, took time.Duration) []slog.Attr {
	var attrs []slog.Attr
	if id := x.r.Header.Get(requestIDHeader); id != "" {
		attrs = append(attrs, slog.String("request_id", loggable(id)))
	}
	attrs = append(attrs, slog.String("path", path))
	if x.checkName != "" {
		attrs = append(attrs, slog.String("check", loggable(x.checkName)))
	}
	attrs = append(attrs, slog.String("caller", x.r.RemoteAddr), slog.Int("status", x.status), slog.Duration("took", took))

	slowest := new(api.Answer)
	for i := range x.answers {
		if x.answers[i].Took > slowest.Took {
			slowest = &x.answers[i]
		}
	}
	if served := &slowest.Served; served.Node != "" {
		attrs = append(attrs, slog.Group("slowest", "node", served.Node, "shard", served.Shard, "role", served.Role, "took", slowest.Took))
	}
	return attrs
}

// describeFailure leaves out the message of a caller's mistake, which may quote a key or a value. Logs hold neither.
func describeFailure(failure *api.Error) []slog.Attr {
	switch {
	case failure == nil:
		return nil
	case failure.Loggable() != "":
		return []slog.Attr{slog.String("code", string(failure.Code)), slog.String("error", failure.Loggable())}
	}
	return []slog.Attr{slog.String("code", string(failure.Code))}
}

// loggable shortens a caller's text, and replaces the characters that a terminal would act on or hide.
func loggable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text[:min(len(text), maxLoggedBytes)])
}
