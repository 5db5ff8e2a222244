package front

import (
	"bufio"
	"bytes"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
)

// headLength returns the size of a request's head with its empty line, or 0 if that has yet to come.
func headLength(text []byte) (length int) {
	for line := range bytes.Lines(text) {
		if length += len(line); string(line) == "\r\n" || string(line) == "\n" {
			return length
		}
	}
	return 0
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, bufferBytes) }}

// parseHead returns nil unless the head is well formed, and says where its request ends.
func parseHead(text []byte) *http.Request {
	in := readers.Get().(*bufio.Reader)
	defer readers.Put(in)
	in.Reset(bytes.NewReader(text))
	r, err := http.ReadRequest(in)
	if err != nil || r.ContentLength < 0 || r.ContentLength > forGood/2 {
		return nil
	}
	r.Body = http.NoBody
	return r
}

// isPlainPost reports whether an http.Server would just pass the request to its handler, and keep the connection.
func isPlainPost(r *http.Request) bool {
	for name := range r.Header {
		if name == "Expect" || strings.Contains(name, " ") {
			return false
		}
	}
	const hostCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_:[]"
	return r.Method == http.MethodPost && r.Proto == "HTTP/1.1" && !r.Close && r.RequestURI == path.Clean(r.URL.Path) &&
		r.Host != "" && strings.Trim(r.Host, hostCharacters) == ""
}

// The headers whose values differ among one caller's checks.
const lengthHeader, idHeader, numberHeader = "Content-Length", "X-Request-Id", "Lately-Request-Number"

// head is that of a connection's last check. The next is nearly always the same but for those values, and then needs no parsing.
type head struct {
	request *http.Request
	// parts is empty if no other head can match.
	parts []headPart
}

// headPart is some text that must be the same, and the header whose value follows it, if any.
type headPart struct{ text, varying string }

func newHead(text []byte, request *http.Request) head {
	h, seen, from, at := head{request: request}, map[string]bool{}, 0, 0
	for line := range bytes.Lines(text) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		if line[0] == ' ' || line[0] == '\t' || !bytes.HasSuffix(line, []byte("\r\n")) {
			return head{}
		}
		for _, varying := range [...]string{lengthHeader, idHeader, numberHeader} {
			if !strings.EqualFold(string(name), varying) {
				continue
			}
			if seen[varying] || value[0] != ' ' {
				return head{}
			}
			seen[varying] = true
			h.parts = append(h.parts, headPart{string(text[from : at+len(name)+len(": ")]), varying})
			from = at + len(line) - len("\r\n")
		}
		at += len(line)
	}
	h.parts = append(h.parts, headPart{text: string(text[from:])})
	return h
}

// match returns the request and the size of its head, if the text begins with a head like this one. Otherwise it returns nil.
func (h *head) match(text []byte) (_ *http.Request, length int) {
	rest := text
	for _, part := range h.parts {
		if len(rest) < len(part.text) || string(rest[:len(part.text)]) != part.text {
			return nil, 0
		}
		if rest = rest[len(part.text):]; part.varying == "" {
			return h.request, len(text) - len(rest)
		}
		end := bytes.IndexFunc(rest, func(r rune) bool { return r <= ' ' || r > '~' })
		if end <= 0 {
			return nil, 0
		}
		if part.varying != lengthHeader {
			h.request.Header[part.varying][0] = string(rest[:end])
		} else if size, err := strconv.ParseUint(string(rest[:end]), 10, 31); err == nil {
			h.request.ContentLength = int64(size)
		} else {
			return nil, 0
		}
		rest = rest[end:]
	}
	return nil, 0
}
