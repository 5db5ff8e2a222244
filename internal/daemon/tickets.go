package daemon

import (
	"encoding/hex"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// issueTicket lets the caller send datagrams with the rights of its token. A caller that needs no token is the zero holder.
func (m *member) issueTicket(r *http.Request) (ticket datagram.Ticket, err error) {
	current := m.installed.Load()
	if err := m.checkLineage(r, current); err != nil {
		return ticket, err
	}
	// Datagrams are dated by the ticket, so one from a region that was frozen whole would hide that freeze. TCP bears the caller's own time.
	callerMs, _ := strconv.ParseInt(r.URL.Query().Get("wall_ms"), 10, 64) // earlier releases don't say
	if len(current.Standbys) > 0 && time.Until(time.UnixMilli(callerMs)) > datagram.MaxAhead {
		return ticket, api.Errorf(api.CodeUnavailable, "the caller's clock is ahead of this node's, so it must use TCP")
	}
	var holder datagram.Holder
	if !m.auth.isNode(r) {
		if _, err := hex.Decode(holder[:], []byte(tokenHash(r))); err != nil || holder == (datagram.Holder{}) {
			return ticket, api.Errorf(api.CodeUnauthenticated, "a ticket needs a token")
		}
	}
	return m.Issuer(current.Lineage()).Issue(holder, time.Now().UnixMilli()), nil
}

// Issuer implements eventloop.DatagramAccess. Without certificates everyone may do everything, so the map's secret will do.
func (m *member) Issuer(lineage shardmap.Lineage) datagram.Issuer {
	secret := m.opened.Secret[:]
	if m.auth.credentials != nil {
		secret = m.auth.credentials.Secret()
	}
	return datagram.NewIssuer(secret, m.cluster, lineage)
}

// Grant implements eventloop.DatagramAccess.
func (m *member) Grant(holder datagram.Holder, from netip.AddrPort) (rights func() wire.Rights, audit func(act string)) {
	grant := m.auth.nodeGrant
	if holder != (datagram.Holder{}) {
		hash := hex.EncodeToString(holder[:])
		grant = m.auth.tokenGrant(hash)
	}
	// A holder's channels share one function, which then stays in the processor's cache.
	shared, _ := m.holderRights.LoadOrStore(holder, func() wire.Rights { return grant().Rights })
	return shared.(func() wire.Rights), m.commandAuditor(from.String(), grant().Name)
}
