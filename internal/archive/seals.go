package archive

import (
	"context"
	"errors"
	"slices"
)

// A region's seal is either used by its standby's promotion or revoked by an operator's release, and never both. Each side writes an
// object beside the claim, and goes on only if a later listing lacks the other side's. If both write at once, neither may go on.
// Nothing deletes these objects, since a standby whose promotion has begun is never sealed for again.

const usedSuffix, revokedSuffix = "-d", "-f" // a listing shows only names of hexadecimal digits

// The errors of UseSeal and RevokeSeal.
var (
	ErrSealUsed    = errors.New("a promotion has used the seal")
	ErrSealRevoked = errors.New("a release has revoked the seal")
	errNoClaim     = errors.New("the location lacks the promotion's claim, so it may be empty or an old copy")
)

// UseSeal makes the seal for a standby final, unless that has been revoked.
func (t Timeline) UseSeal(ctx context.Context, standby uint64) error {
	name := t.standbyName(standby)
	return t.putUnless(ctx, name+usedSuffix, func(names []string) error {
		if slices.Contains(names, name+revokedSuffix) {
			return ErrSealRevoked
		}
		return nil
	})
}

// RevokeSeal keeps a standby from ever using its seal, unless it has done so.
func (t Timeline) RevokeSeal(ctx context.Context, standby uint64) error {
	name := t.standbyName(standby)
	return t.putUnless(ctx, name+revokedSuffix, func(names []string) error {
		if slices.Contains(names, name+usedSuffix) {
			return ErrSealUsed
		} else if !slices.Contains(names, name+claimSuffix) {
			return errNoClaim
		}
		return nil
	})
}

// putUnless also looks before it writes, so that a side which comes too late doesn't stop the other from trying again.
func (t Timeline) putUnless(ctx context.Context, name string, objection func(names []string) error) error {
	look := func() error {
		names, err := t.archive.names(ctx, t.standbyFolder())
		if err != nil {
			return err
		}
		return objection(names)
	}
	if err := look(); err != nil {
		return err
	}
	if err := t.archive.put(ctx, name, nil); err != nil {
		return err
	}
	return look()
}
