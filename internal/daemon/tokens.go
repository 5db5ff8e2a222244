package daemon

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// After a look-up that found nothing there is a pause, so that callers with a wrong token can't load the catalog.
	lookUpPause       = 5 * time.Second
	failedLookUpPause = 200 * time.Millisecond
)

// tokenLookUps paces a node's questions about tokens that it doesn't know.
type tokenLookUps struct {
	mu     sync.Mutex
	nextAt time.Time
	// upToDate says that the last look-up reached a majority of the catalog.
	upToDate bool
}

// lookUpToken is a member's tokenLookUp. It fetches the maps of the nodes that hold the catalog.
func (m *member) lookUpToken(found func() bool) bool {
	t := &m.tokens
	t.mu.Lock()
	defer t.mu.Unlock()
	if found() || time.Now().Before(t.nextAt) {
		return t.upToDate
	}
	current := m.latest.Load()
	var holders []shardmap.Node
	for _, id := range current.Catalog.Holders() {
		holder, _ := current.Node(id)
		holders = append(holders, holder)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var answers atomic.Int64
	eachNode(holders, func(_ int, holder shardmap.Node) {
		if holder.ID == m.id || m.syncMap(ctx, m.peers.At(m.addresses.of(holder))) {
			answers.Add(1)
		}
		if found() {
			cancel()
		}
	})
	majorityAnswered := 2*int(answers.Load()) > len(holders)
	t.upToDate = majorityAnswered
	switch {
	case found():
	case majorityAnswered:
		t.nextAt = time.Now().Add(lookUpPause)
	default:
		t.nextAt = time.Now().Add(failedLookUpPause)
	}
	return t.upToDate
}

// listTokens asks the catalog, since a node that is cut off would list tokens that have been revoked.
func (m *member) listTokens(r *http.Request) (admin.TokenList, error) {
	current, err := m.confirmedMap(r.Context())
	list := admin.TokenList{Tokens: []admin.TokenName{}}
	for _, t := range current.Tokens {
		list.Tokens = append(list.Tokens, admin.TokenName{Name: t.Name, Rights: t.Rights, Fingerprint: t.Fingerprint()})
	}
	for _, first := range m.auth.firstTokens {
		if !slices.ContainsFunc(current.Tokens, func(t shardmap.Token) bool { return t.Hash == first.Hash }) {
			list.Revoked = append(list.Revoked, first.Fingerprint())
		}
	}
	return list, err
}

func (m *member) addToken(r *http.Request, token shardmap.Token) (changed, error) {
	if err := security.ValidateToken(token); err != nil {
		return changed{}, api.Errorf(api.CodeInvalid, "%v", err)
	}
	if m.latest.Load().FollowsArchive() {
		return changed{}, errStandby
	}
	token.Hash = strings.ToLower(token.Hash)
	auditTarget(r, fmt.Sprintf("%s (%s)", token.Name, strings.Join(token.Rights, ", ")))
	reply, err := m.change(r, catalog.Command{AddToken: &token})
	if err == nil {
		m.spreadMap(r.Context()) // a node that it misses looks the token up
	}
	return reply, err
}

func (m *member) revokeToken(r *http.Request) (admin.Revoked, error) {
	current, err := m.confirmedMap(r.Context())
	if err != nil {
		return admin.Revoked{}, err
	} else if current.FollowsArchive() {
		return admin.Revoked{}, errStandby
	}
	command := catalog.Command{RevokeToken: r.PathValue("name")}
	if i := slices.IndexFunc(current.Tokens, func(t shardmap.Token) bool { return t.Name == command.RevokeToken }); i >= 0 {
		command.Fingerprint = current.Tokens[i].Fingerprint()
	}
	reply, err := m.change(r, command)
	if err != nil {
		return admin.Revoked{}, err
	}
	// Only now is it known to be a name, and not a token pasted in its place.
	auditTarget(r, r.PathValue("name"))
	revoked := admin.Revoked{MapVersion: reply.MapVersion, Unconfirmed: m.spreadMap(r.Context())}
	revoked.NotArchived = m.hasArchive(r.Context(), revoked.Unconfirmed) && m.archiveLacks(r.Context(), reply.MapVersion)
	return revoked, nil
}
