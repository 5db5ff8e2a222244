package httpapi

import (
	"bufio"
	"bytes"
	"net/http"
	"strconv"
	"strings"
)

// plainStart begins every plain data call.
const plainStart = "POST /v1/"

// isPlain reports whether r is a check or a batch of events, with a length, on a connection that stays open.
func isPlain(r *http.Request) bool {
	isDataCall := r.RequestURI == "/v1/check" || r.RequestURI == "/v1/events" || strings.HasPrefix(r.RequestURI, namedCheckPrefix)
	return r.Method == http.MethodPost && isDataCall &&
		r.Proto == "HTTP/1.1" && !r.Close && r.ContentLength > 0 && r.Header["Expect"] == nil
}

// headReader parses the heads of one connection's requests, with net/http's parser. Most callers send the same head
// each time but for the length, and then it needs no parsing.
type headReader struct {
	last          *http.Request
	before, after []byte // its head, on each side of the length; empty if that couldn't be found
}

// read takes the request's head from the start of data. Unless that is the whole head of a plain data call, it
// returns nil, and whether more data could change that. The request is valid until the next call, and has no body.
func (h *headReader) read(data []byte) (r *http.Request, size int, needsMore bool) {
	if size := h.repeat(data); size > 0 {
		return h.last, size, false
	}
	if n := min(len(data), len(plainStart)); string(data[:n]) != plainStart[:n] {
		return nil, 0, false
	}
	end := bytes.Index(data, []byte("\n\r\n"))
	if end < 0 {
		return nil, 0, !bytes.Contains(data, []byte("\n\n"))
	}
	head := data[:end+3]
	source := bytes.NewReader(head)
	in := bufio.NewReaderSize(source, len(head))
	r, err := http.ReadRequest(in)
	if err != nil || in.Buffered()+source.Len() > 0 || !isPlain(r) || !isWellFormed(r) {
		return nil, 0, false
	}
	h.remember(r, head)
	return r, len(head), false
}

// isWellFormed is at least as strict as the checks that http.Server adds to those of http.ReadRequest.
func isWellFormed(r *http.Request) bool {
	for name := range r.Header {
		if strings.Contains(name, " ") {
			return false
		}
	}
	return r.Host != "" && !strings.ContainsFunc(r.Host, func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') && (c < '0' || c > '9') && !strings.ContainsRune(".-_:[]", c)
	})
}

func (h *headReader) remember(r *http.Request, head []byte) {
	h.last, h.before, h.after = r, h.before[:0], h.after[:0]
	const name = "content-length:"
	lengths, digits := 0, 0
	for at := 0; at < len(head); at += bytes.IndexByte(head[at:], '\n') + 1 {
		if line := head[at:]; len(line) > len(name) && strings.EqualFold(string(line[:len(name)]), name) {
			lengths, digits = lengths+1, len(head)-len(bytes.TrimLeft(line[len(name):], " "))
		}
	}
	if after, found := bytes.CutPrefix(head[digits:], strconv.AppendInt(nil, r.ContentLength, 10)); found && lengths == 1 {
		h.before, h.after = append(h.before, head[:digits]...), append(h.after, after...)
	}
}

// repeat returns the size of data's head if that is the last one with any length, and else 0.
func (h *headReader) repeat(data []byte) int {
	const mostDigits = 9
	rest, found := bytes.CutPrefix(data, h.before)
	if !found || len(h.before) == 0 {
		return 0
	}
	length, digits := int64(0), 0
	for ; digits < min(len(rest), mostDigits) && rest[digits]-'0' <= 9; digits++ {
		length = 10*length + int64(rest[digits]-'0')
	}
	if length == 0 || !bytes.HasPrefix(rest[digits:], h.after) {
		return 0
	}
	h.last.ContentLength = length
	return len(h.before) + digits + len(h.after)
}
