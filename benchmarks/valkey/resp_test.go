package main

import (
	"bytes"
	"strings"
	"testing"
)

func TestRepliesStayInStep(t *testing.T) {
	r := newReplies(strings.NewReader("*2\r\n*1\r\n$2\r\n\r\n\r\n:1\r\n+OK\r\n$-1\r\n:7\r\n$2\r\nhi\r\n-ERR no\r\n:8\r\n"))
	r.skip()
	r.skip()
	if null, seven, hi := r.bulk(), r.integer(), string(r.bulk()); null != nil || seven != 7 || hi != "hi" || r.err != nil {
		t.Fatalf("got %q, %d, %q, %v", null, seven, hi, r.err)
	}
	r.skip()
	if r.integer() != 0 || r.err == nil || r.err.Error() != "ERR no" {
		t.Errorf("after an error reply, got %v", r.err)
	}
}

func FuzzReplies(f *testing.F) {
	f.Add([]byte("*2\r\n$1\r\na\r\n:1\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newReplies(bytes.NewReader(data))
		for range len(data) + 1 {
			r.skip()
		}
		if r.err == nil {
			t.Error("read more replies than there were bytes")
		}
	})
}
