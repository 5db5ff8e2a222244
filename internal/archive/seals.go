package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/retry"
)

// A region's seal is either used by its standby's promotion or revoked by an operator's release, and never both. Each side writes an
// object beside the claim, and goes on only if a later listing lacks the other side's. Nothing deletes these objects, since a standby
// whose promotion has begun is never sealed for again.
//
// If both wrote at once, neither could go on. So each first writes its intent, and a side that then sees the other's lets that go first.
// The promotion waits less long, which settles a tie. The waits only keep the sides apart, and nothing is unsafe if one is too short.

const usedSuffix, revokedSuffix, intentSuffix = "-d", "-f", "-0" // a listing shows only names of hexadecimal digits

const promotionYields, releaseYields, yieldPoll = time.Second, 2500 * time.Millisecond, 100 * time.Millisecond

// The errors of UseSeal and RevokeSeal.
var (
	ErrSealUsed    = errors.New("a promotion has used the seal")
	ErrSealRevoked = errors.New("a release has revoked the seal")
	errNoClaim     = errors.New("the location lacks the promotion's claim, so it may be empty or an old copy")
)

// UseSeal makes the seal for a standby final, unless that has been revoked.
func (t Timeline) UseSeal(ctx context.Context, standby uint64) error {
	name := t.standbyName(standby)
	return t.putUnless(ctx, name+usedSuffix, name+revokedSuffix, promotionYields, func(names []string) error {
		if slices.Contains(names, name+revokedSuffix) {
			return ErrSealRevoked
		}
		return nil
	})
}

// RevokeSeal keeps a standby from ever using its seal, unless it has done so.
func (t Timeline) RevokeSeal(ctx context.Context, standby uint64) error {
	name := t.standbyName(standby)
	return t.putUnless(ctx, name+revokedSuffix, name+usedSuffix, releaseYields, func(names []string) error {
		if slices.Contains(names, name+usedSuffix) {
			return ErrSealUsed
		} else if !slices.Contains(names, name+claimSuffix) {
			return errNoClaim
		}
		return nil
	})
}

// putUnless also looks before it writes, so that a side which comes too late doesn't stop the other from trying again.
func (t Timeline) putUnless(ctx context.Context, name, rival string, yield time.Duration, objection func(names []string) error) error {
	var names []string
	look := func() (err error) {
		if names, err = t.archive.names(ctx, t.standbyFolder()); err != nil {
			return err
		}
		return objection(names)
	}
	if err := look(); err != nil {
		return err
	}
	if err := t.archive.put(ctx, name+intentSuffix, nil); err != nil {
		return err
	}
	for until := time.Now().Add(yield); ; retry.Sleep(ctx, yieldPoll) {
		if err := cmp.Or(ctx.Err(), look()); err != nil {
			return err
		}
		if !slices.Contains(names, rival+intentSuffix) || time.Now().After(until) {
			break
		}
	}
	if err := t.archive.put(ctx, name, nil); err != nil {
		return err
	}
	return look()
}
