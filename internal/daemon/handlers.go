package daemon

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// maxBodyBytes leaves room for the map of the largest cluster.
	maxBodyBytes = 16 << 20
	// transferTimeout bounds the reading of a request's body, and the writing of a reply.
	transferTimeout = 30 * time.Second
)

// handler serves a request, or gives an error without having written anything.
type handler func(http.ResponseWriter, *http.Request) error

func plain(h http.Handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		h.ServeHTTP(w, r)
		return nil
	}
}

// get serves a call that has no body with a JSON reply.
func get[Reply any](serve func(*http.Request) (Reply, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		reply, err := serve(r)
		if err == nil {
			writeJSON(w, http.StatusOK, reply)
		}
		return err
	}
}

// post serves a call with a JSON body and reply.
func post[Request, Reply any](serve func(*http.Request, Request) (Reply, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes))
		// A person's misspelling is an error; a newer node's extra field is not.
		if r.Header.Get(wire.HeaderFromAddr) == "" {
			decoder.DisallowUnknownFields()
		}
		var request Request
		if err := decoder.Decode(&request); err != nil {
			if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
				return api.Errorf(api.CodeTooLarge, "the body is over %d MiB", maxBodyBytes>>20)
			}
			return api.Errorf(api.CodeInvalid, "the body is not this call's JSON: %.200v", err)
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // or its passing would cancel a long call
		return get(func(r *http.Request) (Reply, error) { return serve(r, request) })(w, r)
	}
}

// asMember refuses a call until the process is a member.
func asMember(s *server, serve func(*member, http.ResponseWriter, *http.Request) error) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		m := s.member.Load()
		if m == nil {
			return errNotMember
		}
		return serve(m, w, r)
	}
}

func memberGet[Reply any](s *server, serve func(*member, *http.Request) (Reply, error)) handler {
	return asMember(s, func(m *member, w http.ResponseWriter, r *http.Request) error {
		return get(func(r *http.Request) (Reply, error) { return serve(m, r) })(w, r)
	})
}

func memberPost[Request, Reply any](s *server, serve func(*member, *http.Request, Request) (Reply, error)) handler {
	return asMember(s, func(m *member, w http.ResponseWriter, r *http.Request) error {
		return post(func(r *http.Request, request Request) (Reply, error) { return serve(m, r, request) })(w, r)
	})
}

func writeError(w http.ResponseWriter, err error) {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok {
		refusal = api.Errorf(api.CodeUnavailable, "%v", err)
	}
	if refusal.Code == api.CodeUnauthenticated {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, wire.HTTPStatus(refusal.Code), map[string]*api.Error{"error": refusal})
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	// These fail only if the caller has gone. The server clears the deadline for the next request.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}

// shardInQuery reads the parameter that names a shard.
func (m *member) shardInQuery(r *http.Request) (shardmap.ShardID, error) {
	shards := len(m.latest.Load().Shards)
	shard, err := strconv.Atoi(r.URL.Query().Get("shard"))
	if err != nil || shard < 0 || shard >= shards {
		return 0, api.Errorf(api.CodeInvalid, "shard: must be a number from 0 to %d", shards-1)
	}
	return shardmap.ShardID(shard), nil
}
