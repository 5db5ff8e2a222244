package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Catalog is one version of a cluster's catalog.
type Catalog = catalog.Contents

// CatalogName names a Catalog in its timeline. A later version has a greater name.
type CatalogName string

// Time returns when the version was the newest, in Unix milliseconds.
func (n CatalogName) Time() (at int64) {
	_, _ = fmt.Sscanf(string(n), "%d-%x-%d", new(int), new(uint64), &at) // a malformed name has time 0
	return at
}

// IsFence reports whether a promotion wrote the catalog. It may then have revocations that the cluster has yet to repeat.
func (n CatalogName) IsFence() bool {
	var index uint64
	_, _ = fmt.Sscanf(string(n), "%d-%x", new(int), &index) // a malformed name has index 0
	return index == 0
}

// version leaves out the time. Objects of one version have the same contents.
func (n CatalogName) version() CatalogName { return n[:max(strings.LastIndexByte(string(n), '-'), 0)] }

func (t Timeline) catalogFolder() string { return t.folder() + "catalog/" }

// PutCatalog writes the catalog as it was at an index of its log, and at a time. It writes two objects, since no restore can do
// without the newest version.
func (t Timeline) PutCatalog(ctx context.Context, c *Catalog, index uint64, at int64) (CatalogName, error) {
	return t.putCatalog(ctx, &storedCatalog{Catalog: *c}, index, at)
}

func (t Timeline) putCatalog(ctx context.Context, c *storedCatalog, index uint64, at int64) (name CatalogName, _ error) {
	for _, at := range []int64{at - 1, at} {
		name = CatalogName(fmt.Sprintf("%04d-%016x-%013d", c.Map.Lineage().Generation, index, at))
		if err := t.archive.putJSON(ctx, t.catalogFolder()+string(name), c); err != nil {
			return "", err
		}
	}
	return name, nil
}

// Catalogs lists the catalog's objects, oldest first. It fails unless there is one, and the last is at least of the named one's version.
func (t Timeline) Catalogs(ctx context.Context, named CatalogName) (catalogs []CatalogName, _ error) {
	names, err := t.archive.names(ctx, t.catalogFolder())
	for _, name := range names {
		catalogs = append(catalogs, CatalogName(path.Base(name)))
	}
	catalogs = slices.DeleteFunc(catalogs, t.hidesCatalog)
	if err == nil && (len(catalogs) == 0 || catalogs[len(catalogs)-1] < named.version()) {
		err = unreadable(t.catalogFolder() + string(named))
	}
	return catalogs, err
}

// HasCatalog reports whether the timeline has either of the objects that PutCatalog wrote under a name, or a later one.
func (t Timeline) HasCatalog(ctx context.Context, name CatalogName) (bool, error) {
	objects, _, err := t.archive.list(ctx, t.catalogFolder(), fmt.Sprintf("%s%s-%013d", t.catalogFolder(), name.version(), name.Time()-2))
	return len(objects) > 0, err
}

// Catalog reads one version, from any of its objects.
func (t Timeline) Catalog(ctx context.Context, name CatalogName) (*Catalog, error) {
	stored, err := t.storedCatalog(ctx, name)
	if err != nil {
		return new(Catalog), err
	}
	return t.withAllJobs(ctx, stored)
}

func (t Timeline) storedCatalog(ctx context.Context, name CatalogName) (*storedCatalog, error) {
	c := new(storedCatalog)
	err := t.archive.getJSON(ctx, t.catalogFolder()+string(name), c)
	if !errors.Is(err, ErrUnreadable) {
		return c, err
	}
	others, listErr := t.Catalogs(ctx, "")
	for _, other := range others {
		if other.version() == name.version() && errors.Is(err, ErrUnreadable) {
			err = t.archive.getJSON(ctx, t.catalogFolder()+string(other), c)
		}
	}
	return c, cmp.Or(listErr, err)
}

// NewestCatalog reads the last version.
func (t Timeline) NewestCatalog(ctx context.Context) (*Catalog, error) {
	names, err := t.Catalogs(ctx, "")
	if err != nil {
		return nil, err
	}
	return t.Catalog(ctx, names[len(names)-1])
}

// CatalogAt returns the last of the versions that was written by a time, or else "".
func CatalogAt(names []CatalogName, at int64) (found CatalogName) {
	for _, name := range names {
		if name.Time() <= at {
			found = name
		}
	}
	return found
}

// RivalLineage returns a map of a lineage that has written to the timeline, and that a map neither has nor descends from. ours remembers the
// objects that earlier calls have read.
func (t Timeline) RivalLineage(ctx context.Context, own *shardmap.Map, ours map[string]bool) (_ *shardmap.Map, found bool, _ error) {
	names, err := t.archive.namesAfter(ctx, t.catalogFolder(), fmt.Sprintf("%s%04d", t.catalogFolder(), t.Lineage.Generation+1))
	for _, name := range names {
		if ours[name] || t.hidesCatalog(CatalogName(path.Base(name))) {
			continue
		}
		var c Catalog
		if err := t.archive.getJSON(ctx, name, &c); errors.Is(err, ErrUnreadable) {
			continue
		} else if err != nil {
			return nil, false, err
		}
		if !own.Continues(c.Map.Lineage()) {
			return c.Map, true, nil
		}
		ours[name] = true
	}
	return nil, false, err
}
