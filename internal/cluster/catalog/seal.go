package catalog

import "github.com/latelydb/lately/internal/wire/api"

// ErrSealed refuses a change that the standby would lack.
var ErrSealed = api.Errorf(api.CodeUnavailable, `this region is sealed, since its standby is taking over; use the promoted cluster, or see "lately status"`)

// isFollowed reports whether a standby takes the command's change from the archive.
func (c Command) isFollowed() bool {
	return c.Schema != nil || c.Job != nil || c.AddToken != nil || c.RevokeToken != ""
}

// seal ignores a late command for a standby that has been released.
func (e *edit) seal(standby uint64) {
	if s, _ := e.Standby(standby); s.InForce && e.SealedFor == 0 {
		e.changed, e.SealedFor = true, standby
	}
}

func (e *edit) releaseUnlessSealed(standby uint64, isRevoked bool) *api.Error {
	if e.SealedFor == standby {
		if !isRevoked {
			return ErrSealed
		}
		e.SealedFor = 0
	}
	e.releaseStandby(standby)
	return nil
}
