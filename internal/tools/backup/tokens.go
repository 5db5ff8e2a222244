package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// wasRevoked reports whether the backup's cluster had revoked a first token, or any token of its name. RevokedTokens alone isn't
// enough: it has only those that the backup's node knew of, and is empty in a backup from before RulesV4.
func (m *Manifest) wasRevoked(first admin.TokenName) bool {
	nameWasValid := slices.ContainsFunc(m.Tokens, func(t admin.TokenName) bool { return t.Name == first.Name })
	return len(m.Tokens) > 0 && !nameWasValid || slices.Contains(m.RevokedTokens, first.Fingerprint)
}

// FirstTokens says what a restore does with the tokens that its cluster takes from the nodes' certificates. Any of them may have
// been revoked after the backup, which nothing records, so the restore revokes all but those that the operator vouches for.
type FirstTokens struct {
	// Keep names those that stay valid.
	Keep []string
	// OnNewAdmin is given the token that takes the place of a revoked admin token. If it fails, nothing is revoked.
	OnNewAdmin func(name, token string) error
}

// ListTokens lists a cluster's valid tokens, and outlasts a failover.
func ListTokens(ctx context.Context, cluster *admin.Client) ([]admin.TokenName, error) {
	var list admin.TokenList
	err := retry.Within(ctx, retryTimeout, func(ctx context.Context) (err error) {
		list, err = cluster.Tokens(ctx)
		return err
	})
	return list.Tokens, err
}

// check refuses to keep a token that the cluster lacks, or that the backup shows to have been revoked.
func (f FirstTokens) check(ctx context.Context, cluster *admin.Client, m *Manifest) error {
	present, err := ListTokens(ctx, cluster)
	if err != nil {
		return err
	}
	for _, name := range f.Keep {
		i := slices.IndexFunc(present, func(t admin.TokenName) bool { return t.Name == name })
		switch {
		case i < 0:
			return fmt.Errorf("--keep-tokens: the nodes have no first token named %q; run the restore again without it", name)
		case m.wasRevoked(present[i]):
			return fmt.Errorf("--keep-tokens: %q had been revoked before the backup; run the restore again without it", name)
		}
	}
	return nil
}

// revoke revokes every token that isn't kept. It returns the new admin token, if it has made one.
func (f FirstTokens) revoke(ctx context.Context, cluster *admin.Client) (newAdmin string, _ error) {
	present, err := ListTokens(ctx, cluster)
	if err != nil {
		return "", err
	}
	revoked := slices.DeleteFunc(present, func(t admin.TokenName) bool { return slices.Contains(f.Keep, t.Name) })
	if slices.ContainsFunc(revoked, func(t admin.TokenName) bool { return slices.Contains(t.Rights, "admin") }) {
		token, record, err := security.NewToken("admin", "admin")
		if err != nil {
			return "", err
		}
		record.Name = "restored-" + record.Fingerprint() // an interrupted restore may have made one too
		if err := retry.Within(ctx, retryTimeout, func(ctx context.Context) error { return cluster.AddToken(ctx, record) }); err != nil {
			return "", err
		}
		if err := f.OnNewAdmin(record.Name, token); err != nil {
			return "", fmt.Errorf("%w; nothing was revoked, so run the restore again", err)
		}
		cluster, newAdmin = cluster.As(token), token
	}
	for _, t := range revoked {
		err := retry.Within(ctx, retryTimeout, func(ctx context.Context) error { return cluster.RevokeToken(ctx, t.Name) })
		if refusal, ok := errors.AsType[*api.Error](err); err != nil && (!ok || refusal.Code != api.CodeNotFound) {
			return "", err
		}
	}
	return newAdmin, nil
}
