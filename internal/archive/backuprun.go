package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// BackupRun is one try to write a backup. A later run deletes the objects of an earlier one, which may be only stalled.
//
// Not every bucket can write on a condition, so runs exclude each other with two marks. A run writes begun/ID before its data, and
// ending/ID before its manifest. To finish, it writes its ending mark and then looks for its begun mark. To take over, another run
// deletes that begun mark and then looks for ending marks. So at least one of the two sees the other, and gives up.
type BackupRun struct {
	timeline Timeline
	id       string
}

const begunFolder, endingFolder = "begun/", "ending/"

var errOtherRun = errors.New("another run is writing a backup there, or was interrupted just as it finished: name a new location")

func (r BackupRun) mark(folder string) string { return r.timeline.folder() + folder + r.id }

// BeginBackup fails unless the archive is empty, or holds only an unfinished backup, which it deletes. It ignores the objects that
// match a pattern.
func (a *Archive) BeginBackup(ctx context.Context, cluster [16]byte, ignored string) (BackupRun, error) {
	run := BackupRun{a.BackupOf(cluster), fmt.Sprintf("%016x", rand.Uint64())}
	if err := a.checkNoManifest(ctx); err != nil {
		return run, err
	}
	timelines, err := a.Timelines(ctx)
	if err != nil {
		return run, err
	}
	unfinished := slices.DeleteFunc(timelines, func(t Timeline) bool { return !t.isBackup() })
	request, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	objects, _, err := a.bucket.List(request, "", "")
	for _, o := range objects {
		if isIgnored, _ := path.Match(ignored, o.Name); !isIgnored && (len(unfinished) == 0 || !strings.HasPrefix(o.Name, unfinished[0].folder())) {
			return run, fmt.Errorf("%v is not empty: name a new location", a)
		}
	}
	if err == nil && len(unfinished) > 0 {
		err = unfinished[0].deleteUnfinishedBackup(ctx)
	}
	if err != nil {
		return run, err
	}
	return run, a.put(ctx, run.mark(begunFolder), nil)
}

// deleteUnfinishedBackup lists the objects first, so that it spares those of a run that begins while this one is stalled.
func (t Timeline) deleteUnfinishedBackup(ctx context.Context) error {
	names, err := t.archive.names(ctx, t.folder())
	if err != nil {
		return err
	}
	marks := t.folder() + begunFolder
	if err := t.archive.deleteBefore(ctx, marks, marks+"~", nil); err != nil {
		return err
	}
	if err := t.checkNoOtherRunEnds(ctx, ""); err != nil {
		return err
	}
	return t.archive.delete(ctx, names)
}

// checkNoOtherRunEnds looks for the manifest last, since a run deletes its ending mark once it has written that.
func (t Timeline) checkNoOtherRunEnds(ctx context.Context, ownMark string) error {
	marks, err := t.archive.names(ctx, t.folder()+endingFolder)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(marks, func(mark string) bool { return mark != ownMark }) {
		return fmt.Errorf("%v: %w", t.archive, errOtherRun)
	}
	return t.archive.checkNoManifest(ctx)
}

func (a *Archive) checkNoManifest(ctx context.Context) error {
	if _, err := a.fetch(ctx, BackupManifest); err == nil {
		return fmt.Errorf("%v already holds a backup: name a new location", a)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Finish writes the manifest, unless another run has taken the location over. Without a key the manifest stays plain text, for
// operators and their scripts.
func (r BackupRun) Finish(ctx context.Context, manifest []byte) error {
	a, marks := r.timeline.archive, []string{r.mark(begunFolder), r.mark(endingFolder)}
	if err := r.claimManifest(ctx); err != nil {
		return errors.Join(err, a.delete(ctx, marks))
	}
	put := a.put
	if a.isKeyless() {
		put = a.bucket.Put
	}
	if err := put(ctx, BackupManifest, manifest); err != nil {
		return err // the manifest may yet arrive, so the ending mark stays
	}
	_ = a.delete(ctx, marks) // beside a manifest they mean nothing
	return nil
}

func (r BackupRun) claimManifest(ctx context.Context) error {
	a := r.timeline.archive
	if err := a.put(ctx, r.mark(endingFolder), nil); err != nil {
		return err
	}
	if _, err := a.fetch(ctx, r.mark(begunFolder)); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a later run has taken %v over, so this run made no backup", a)
	} else if err != nil {
		return err
	}
	return r.timeline.checkNoOtherRunEnds(ctx, r.mark(endingFolder))
}
