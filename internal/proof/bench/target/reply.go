package target

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strconv"
)

// reply is an HTTP reply. Its body is valid until the next read.
type reply struct {
	status int
	body   []byte
	closes bool
}

// readReply leaves to net/http all but a gateway's usual reply, which states its length and has arrived whole. Parsing a head there
// costs the load more than a refusal costs the gateway.
func readReply(in *bufio.Reader) (reply, error) {
	if _, err := in.Peek(1); err != nil {
		return reply{}, err
	}
	text, _ := in.Peek(in.Buffered()) // it is buffered
	if usual, ok := parseUsualReply(text); ok {
		_, err := in.Discard(len(text))
		return usual, err
	}
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return reply{response.StatusCode, body, response.Close}, err
}

func parseUsualReply(text []byte) (_ reply, ok bool) {
	head, body, _ := bytes.Cut(text, []byte("\r\n\r\n"))
	statusText, _, _ := bytes.Cut(bytes.TrimPrefix(head, []byte("HTTP/1.1 ")), []byte(" "))
	_, lengthText, _ := bytes.Cut(head, []byte("\r\nContent-Length: "))
	lengthText, _, _ = bytes.Cut(lengthText, []byte("\r"))
	status, statusErr := strconv.Atoi(string(statusText))
	length, lengthErr := strconv.Atoi(string(lengthText))
	ok = statusErr == nil && lengthErr == nil && length > 0 && length == len(body) && !bytes.Contains(head, []byte("\r\nConnection: "))
	return reply{status: status, body: body}, ok
}
