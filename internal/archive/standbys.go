package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// A standby announces itself in the timeline that it follows, and its promotion puts a claim beside that. One listing shows both.
// So a location that is empty, as when a mount is missing, can't pass for one without a claim.

const claimSuffix, trialSuffix = "-c", "-e"

func (t Timeline) standbyFolder() string { return t.folder() + "standbys/" }

func (t Timeline) standbyName(id uint64) string { return fmt.Sprintf("%s%016x", t.standbyFolder(), id) }

// Announce asks the timeline's nodes to take leases from a standby.
func (t Timeline) Announce(ctx context.Context, s shardmap.Standby) error {
	return t.archive.putJSON(ctx, t.standbyName(s.Lineage.ID), s)
}

// AnnounceUnlessKnown keeps an earlier announcement, and so the length of the lease that it asks for.
func (t Timeline) AnnounceUnlessKnown(ctx context.Context, s shardmap.Standby) error {
	if _, err := t.Standby(ctx, s.Lineage.ID); !errors.Is(err, ErrUnreadable) {
		return err
	}
	return t.Announce(ctx, s)
}

// Forget deletes a standby's announcement. One that is still fed announces itself again.
func (t Timeline) Forget(ctx context.Context, id uint64) error {
	return t.archive.delete(ctx, []string{t.standbyName(id)})
}

// Withdraw deletes the claim of a standby that an operator has released, which would keep any other from being promoted.
func (t Timeline) Withdraw(ctx context.Context, id uint64) error {
	return t.archive.delete(ctx, []string{t.standbyName(id) + claimSuffix})
}

// Standby reads an announcement.
func (t Timeline) Standby(ctx context.Context, id uint64) (s shardmap.Standby, _ error) {
	err := t.archive.getJSON(ctx, t.standbyName(id), &s)
	return s, err
}

// Claim stops the archive from renewing a standby's leases.
func (t Timeline) Claim(ctx context.Context, id uint64) error {
	return t.archive.put(ctx, t.standbyName(id)+claimSuffix, nil)
}

// CheckClaim fails if a claim could not be written now.
func (t Timeline) CheckClaim(ctx context.Context, id uint64) error {
	name := t.standbyName(id) + trialSuffix
	if err := t.archive.put(ctx, name, nil); err != nil {
		return err
	}
	return t.archive.delete(ctx, []string{name})
}

// StandbysAt is Standbys in another place.
func (t Timeline) StandbysAt(ctx context.Context, place shardmap.ArchivePlace) (claimed map[uint64]bool, _ error) {
	there, err := t.At(ctx, place)
	if err != nil {
		return nil, err
	}
	return there.Standbys(ctx)
}

// Standbys says, for the ID of each standby that has announced itself, whether it has a claim.
func (t Timeline) Standbys(ctx context.Context) (claimed map[uint64]bool, _ error) {
	names, err := t.archive.names(ctx, t.standbyFolder())
	if err != nil {
		return nil, err
	}
	claimed = map[uint64]bool{}
	for _, name := range names {
		digits, isClaim := strings.CutSuffix(path.Base(name), claimSuffix)
		if id, err := strconv.ParseUint(digits, 16, 64); err == nil {
			claimed[id] = claimed[id] || isClaim
		}
	}
	return claimed, nil
}
