package daemon

import (
	"context"
	"net"
	"net/http"
	"strconv"
)

// Whatever needs the admin or the extend right is logged by one of the two functions here, so a new call or command needs no code
// of its own to be audited.

// commandAuditor gives the function that logs the commands and inspections of a client's connection. The node has taken each command,
// and doesn't know yet whether it will commit.
func (s *server) commandAuditor(remoteAddr, token string) func(what string) {
	act := actFrom(remoteAddr, token)
	act.Outcome = "taken"
	return func(what string) {
		act.What = what
		s.audit.Record(act)
	}
}

// audited logs each call that carries valid credentials, with its HTTP status. Others are only counted, or anyone
// could fill the log.
func (s *server) audited(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		act := s.actBy(r) // before the call, which may revoke its own token
		reply := &statusReply{ResponseWriter: w, status: http.StatusOK}
		act.What, act.Outcome = r.Pattern, "broke off"
		defer func() {
			if act.Token == "" { // the call itself may have made the node look a new token up
				act.Token = s.auth.callerName(r)
			}
			if act.Token != "" {
				s.audit.Record(act)
			}
		}()
		serve(reply, r.WithContext(context.WithValue(r.Context(), auditKey{}, &act)))
		act.Outcome = strconv.Itoa(reply.status)
	}
}

func (s *server) actBy(r *http.Request) auditedAct {
	return actFrom(r.RemoteAddr, s.auth.callerName(r))
}

func actFrom(remoteAddr, token string) auditedAct {
	from, _, _ := net.SplitHostPort(remoteAddr)
	return auditedAct{Token: token, From: from}
}

type auditKey struct{}

// auditTarget adds to a call's audit line the name of what it acts on.
func auditTarget(r *http.Request, name string) {
	if act, ok := r.Context().Value(auditKey{}).(*auditedAct); ok {
		act.Target = name
	}
}

type statusReply struct {
	http.ResponseWriter
	status int
}

func (s *statusReply) WriteHeader(status int) {
	if status >= http.StatusOK { // an informational reply is not the outcome
		s.status = status
	}
	s.ResponseWriter.WriteHeader(status)
}

// Unwrap lets an http.ResponseController set deadlines.
func (s *statusReply) Unwrap() http.ResponseWriter { return s.ResponseWriter }
