package bucket

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// In a bucket with versions, a deletion only hides an object behind a marker, so the object would keep erased keys for good.

// hiddenObjects is safe for concurrent use.
type hiddenObjects struct {
	mu sync.Mutex
	// keys has the objects that Delete has hidden since the last purge.
	keys map[string]bool
	// hasUnmarked says that Delete has had an object since then for which the bucket showed no marker.
	hasUnmarked bool
	// isSwept says that a purge has gone through all versions, and that none has failed since.
	isSwept bool
}

func (h *hiddenObjects) note(deleted []types.DeletedObject) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, object := range deleted {
		if !aws.ToBool(object.DeleteMarker) {
			h.hasUnmarked = true
			continue
		}
		if h.keys == nil {
			h.keys = map[string]bool{}
		}
		h.keys[aws.ToString(object.Key)] = true
	}
}

// Purge deletes for good the objects that Delete has only hidden. A bucket without versions needs no further rights.
//
// Another process may have left hidden objects too. So the first purge, and the one after a failure, also deletes every old version that
// was written before the horizon, and whose name is accepted by owns. Each request may take the timeout.
func Purge(ctx context.Context, from Bucket, owns func(name string) bool, horizon time.Time, timeout time.Duration) error {
	b, isS3 := from.(*s3Bucket)
	if !isS3 {
		return nil
	}
	h := &b.hidden
	h.mu.Lock()
	hidden, isSwept, hasUnmarked := h.keys, h.isSwept, h.hasUnmarked
	if len(hidden) > 0 {
		h.keys, h.isSwept = nil, false
	}
	h.mu.Unlock()
	if len(hidden) == 0 && hasUnmarked {
		return b.refuseUnmarkedVersions(ctx, timeout)
	} else if len(hidden) == 0 {
		return nil
	}
	prefixes := map[string]bool{}
	for key := range hidden {
		folder, _ := path.Split(key)
		prefixes[folder] = true
	}
	if !isSwept {
		prefixes = map[string]bool{b.prefix: true}
	}
	isObsolete := func(key string, written time.Time) bool {
		return hidden[key] || written.Before(horizon) && owns(strings.TrimPrefix(key, b.prefix))
	}
	for prefix := range prefixes {
		if err := b.deleteVersions(ctx, prefix, isObsolete, timeout); err != nil {
			return fmt.Errorf("the bucket keeps the versions of deleted objects, which hold erased keys, and deleting those failed: %w", err)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isSwept = true
	return nil
}

// refuseUnmarkedVersions is for a store such as Google's, which keeps the old versions of deleted objects and has no markers. A bucket that
// doesn't say whether it keeps versions passes, since most credentials lack the right to ask.
func (b *s3Bucket) refuseUnmarkedVersions(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if reply, err := b.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &b.name}); err == nil && reply.Status == types.BucketVersioningStatusEnabled {
		return errors.New("the bucket keeps the versions of deleted objects, which hold erased keys, and shows no marker by which to delete them; " +
			"turn its versioning off, and delete its old versions")
	}
	b.hidden.mu.Lock()
	defer b.hidden.mu.Unlock()
	b.hidden.hasUnmarked = false
	return nil
}

// deleteVersions deletes nothing before it has listed all, since a listing goes on from a version. The markers go last, or an object would
// come back. A marker is newer than the versions that it hides, so those are obsolete if it is.
func (b *s3Bucket) deleteVersions(ctx context.Context, prefix string, isObsolete func(key string, written time.Time) bool, timeout time.Duration) error {
	var versions, markers []types.ObjectIdentifier
	for pages := s3.NewListObjectVersionsPaginator(b.client, &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: &prefix}); pages.HasMorePages(); {
		request, cancel := context.WithTimeout(ctx, timeout)
		page, err := pages.NextPage(request)
		if cancel(); err != nil {
			return err
		}
		for _, v := range page.Versions {
			if !aws.ToBool(v.IsLatest) && isObsolete(aws.ToString(v.Key), aws.ToTime(v.LastModified)) {
				versions = append(versions, types.ObjectIdentifier{Key: v.Key, VersionId: v.VersionId})
			}
		}
		for _, m := range page.DeleteMarkers {
			if isObsolete(aws.ToString(m.Key), aws.ToTime(m.LastModified)) {
				markers = append(markers, types.ObjectIdentifier{Key: m.Key, VersionId: m.VersionId})
			}
		}
	}
	for _, objects := range [][]types.ObjectIdentifier{versions, markers} {
		for page := range slices.Chunk(objects, PageSize) {
			request, cancel := context.WithTimeout(ctx, timeout)
			_, err := b.deleteObjects(request, page)
			if cancel(); err != nil {
				return err
			}
		}
	}
	return nil
}
