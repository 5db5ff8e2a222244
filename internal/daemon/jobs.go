package daemon

import (
	"net/http"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
)

func (m *member) recordJob(r *http.Request, job admin.Job) (*admin.Job, error) {
	reply, err := m.propose(r.Context(), catalog.Command{Job: &job})
	if err == nil {
		auditTarget(r, job.Name)
	}
	return reply.Job, err
}

func (m *member) listJobs(r *http.Request) (admin.JobList, error) {
	reply, err := m.propose(r.Context(), catalog.Command{ListJobs: true})
	return admin.JobList{Jobs: append([]admin.Job{}, reply.Jobs...)}, err
}
