package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Timeline is the part of an archive that one set of nodes has written. A promoted standby begins another, so whatever the
// cluster that it replaces goes on writing can't mix with its own history.
type Timeline struct {
	archive *Archive
	Cluster [16]byte
	// Lineage is the one in which those nodes began.
	Lineage shardmap.Lineage
}

// ErrForeign means that an archive is another cluster's, or has another key.
var ErrForeign = errors.New("an archive is for one cluster and one key")

// TimelineOf returns the timeline that the nodes of a map write.
func (a *Archive) TimelineOf(m *shardmap.Map) Timeline {
	return Timeline{a, m.Cluster, m.FoundingLineage()}
}

func (t Timeline) folder() string {
	return fmt.Sprintf("%04d-%x-%016x-%s/", t.Lineage.Generation, t.Cluster, t.Lineage.ID, t.archive.keyID)
}

func (t Timeline) String() string { return t.archive.location + " " + t.folder() }

// Timelines lists the archive's timelines, oldest first.
func (a *Archive) Timelines(ctx context.Context) (timelines []Timeline, _ error) {
	folders, err := a.folders(ctx, "")
	if err != nil {
		return nil, fmt.Errorf("listing %v: %w", a, err)
	}
	for _, folder := range slices.Sorted(slices.Values(folders)) {
		t := Timeline{archive: a}
		var cluster, keyID []byte
		if _, err := fmt.Sscanf(folder, "%d-%x-%x-%x/", &t.Lineage.Generation, &cluster, &t.Lineage.ID, &keyID); err != nil || len(cluster) != len(t.Cluster) {
			continue // such as lost+found
		}
		t.Cluster = [16]byte(cluster)
		switch {
		case t.folder() != folder:
			return nil, fmt.Errorf("%v was written with another --archive-key, or with none: %w", a, ErrForeign)
		case len(timelines) > 0 && timelines[0].Cluster != t.Cluster:
			return nil, fmt.Errorf("%v holds two clusters: %w", a, ErrForeign)
		}
		timelines = append(timelines, t)
	}
	return timelines, nil
}

// Survey reports whether the timeline has begun. If a promoted standby has begun a later one, it returns that cluster's map.
// Of two standbys that were both promoted, the one whose timeline a restore would read replaces the other.
func (t Timeline) Survey(ctx context.Context) (begun bool, successor *shardmap.Map, _ error) {
	timelines, err := t.archive.Timelines(ctx)
	if err != nil || len(timelines) == 0 {
		return false, nil, err
	}
	newest := timelines[len(timelines)-1]
	switch {
	case timelines[0].isBackup():
		return false, nil, fmt.Errorf("%v holds a backup, so give the archive a new location: %w", t.archive, ErrForeign)
	case newest.Cluster != t.Cluster:
		return false, nil, fmt.Errorf("%v is another cluster's, so give this one a new location: %w", t.archive, ErrForeign)
	case newest.Lineage.Generation >= t.Lineage.Generation && newest != t:
		catalog, err := newest.NewestCatalog(ctx)
		if err != nil {
			return false, nil, err
		}
		return false, catalog.Map, nil
	}
	return slices.Contains(timelines, t), nil, nil
}

// InheritedRetention returns the retention of the cluster whose place the timeline's nodes have taken, or 0 if the archive names none.
func (t Timeline) InheritedRetention(ctx context.Context) (time.Duration, error) {
	timelines, err := t.archive.Timelines(ctx)
	for _, earlier := range slices.Backward(timelines) {
		if earlier.Lineage.Generation >= t.Lineage.Generation {
			continue
		}
		if last, err := earlier.NewestCatalog(ctx); errors.Is(err, ErrUnreadable) {
			continue
		} else if err != nil {
			return 0, err
		} else if retention := last.Map.ArchiveRetention.InForce; retention != 0 {
			return retention, nil
		}
	}
	return 0, err
}
