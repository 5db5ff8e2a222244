package follow

import (
	"context"
	"fmt"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/retry"
)

// JobCopier copies the records of imports into a closed cluster's catalog.
type JobCopier struct {
	To interface {
		Jobs(context.Context) ([]admin.Job, error)
		Job(context.Context, admin.Job) (admin.Job, error)
	}

	doneJobs map[string]bool // has each job that the cluster is known to have
}

// CopyJobs gives the cluster the records of imports that it lacks, in their order.
func (c *JobCopier) CopyJobs(ctx context.Context, jobs []admin.Job) error {
	if c.doneJobs == nil {
		var held []admin.Job
		if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) (err error) {
			held, err = c.To.Jobs(ctx)
			return err
		}); err != nil {
			return err
		}
		c.doneJobs = map[string]bool{}
		for _, job := range held {
			c.doneJobs[job.Name] = job.Done
		}
	}
	for _, job := range jobs {
		if done, held := c.doneJobs[job.Name]; held && (done || !job.Done) {
			continue
		}
		job.Repair = true // before RulesV7, a closed catalog has the limit of an open one
		if err := retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
			_, err := c.To.Job(ctx, job)
			return err
		}); err != nil {
			return fmt.Errorf("restoring the record of the import %s: %w", job.Name, err)
		}
		c.doneJobs[job.Name] = job.Done
	}
	return nil
}
