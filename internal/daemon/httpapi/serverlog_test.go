package httpapi

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAHandlersPanicIsLoggedAsAnError(t *testing.T) {
	var logged bytes.Buffer
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }))
	server.Config.ErrorLog = NewServer(nil, nil, slog.New(slog.NewTextHandler(&logged, nil))).ErrorLog
	server.Config.ErrorLog.Print("http: TLS handshake error")
	server.Start()
	if reply, err := server.Client().Get(server.URL); err == nil {
		defer reply.Body.Close()
		t.Error("a handler that panicked has replied")
	}
	server.Close()
	if text := logged.String(); !strings.Contains(text, "level=ERROR") || !strings.Contains(text, "a bug") || strings.Contains(text, "handshake") {
		t.Errorf("the log has %q", text)
	}
}
