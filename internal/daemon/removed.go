package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/wire/api"
)

var errWasRemoved = errors.New("was removed from its cluster; to join again, start it on an empty directory")

func (s *server) errRemoved() error { return fmt.Errorf("%s %w", s.self.Name, errWasRemoved) }

// idle keeps a removed node's process alive until the context ends, for a supervisor that would restart it after any exit.
// The node has closed its directory and its connections by now, and refuses every call but /healthz.
func (s *server) idle(ctx context.Context) error {
	listener, err := s.listen()
	if err != nil {
		return err
	}
	s.log.Warn("idling until it is stopped", "why", s.errRemoved())
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, `"alive"`) })
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		writeError(w, api.Errorf(api.CodeUnavailable, "%v", s.errRemoved()))
	})
	web := httpapi.NewServer(mux, s.auth.connections, s.log)
	web.ReadTimeout = transferTimeout
	defer context.AfterFunc(ctx, func() { _ = web.Close() })() // Serve reports how it ended
	if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
