package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// wasRevoked reports whether the backup's cluster had revoked a first token, or any token of its name. RevokedTokens alone isn't
// enough: it has only those that the backup's node knew of, and is empty in a backup of the last release.
func (m *Manifest) wasRevoked(first admin.TokenName) bool {
	nameWasValid := slices.ContainsFunc(m.Tokens, func(t admin.TokenName) bool { return t.Name == first.Name })
	return len(m.Tokens) > 0 && !nameWasValid || slices.Contains(m.RevokedTokens, first.Fingerprint)
}

// restoredAdmin starts the name of an admin token that a restore has made.
const restoredAdmin = "restored-"

// revokeAgain revokes the first tokens that had been revoked, which a new cluster takes from its nodes' certificates. It returns a
// client that still has the admin right.
func revokeAgain(ctx context.Context, cluster *admin.Client, m *Manifest, onNewAdmin func(name, token string)) (*admin.Client, error) {
	var present admin.TokenList
	if err := retry.Within(ctx, retryTimeout, func(ctx context.Context) (err error) {
		present, err = cluster.Tokens(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	revoked := slices.DeleteFunc(present.Tokens, func(t admin.TokenName) bool {
		return t.Name == restoredAdmin+t.Fingerprint || !m.wasRevoked(t)
	})
	if slices.ContainsFunc(revoked, func(t admin.TokenName) bool { return slices.Contains(t.Rights, "admin") }) {
		token, record, err := security.NewToken("admin", "admin")
		if err != nil {
			return nil, err
		}
		record.Name = restoredAdmin + record.Fingerprint() // an interrupted restore may have made one too
		if err := retry.Within(ctx, retryTimeout, func(ctx context.Context) error { return cluster.AddToken(ctx, record) }); err != nil {
			return nil, err
		}
		onNewAdmin(record.Name, token)
		cluster = cluster.As(token)
	}
	for _, t := range revoked {
		err := retry.Within(ctx, retryTimeout, func(ctx context.Context) error { return cluster.RevokeToken(ctx, t.Name) })
		if refusal, ok := errors.AsType[*api.Error](err); err != nil && (!ok || refusal.Code != api.CodeNotFound) {
			return nil, err
		}
	}
	return cluster, nil
}
