package daemon

import (
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

func (m *member) recordJob(r *http.Request, job admin.Job) (*admin.Job, error) {
	if !m.auth.rights(r)().Has(wire.RightAdmin) {
		if err := m.vetJobOfExtend(r, &job); err != nil {
			return nil, err
		}
	}
	reply, err := m.propose(r.Context(), catalog.Command{Job: &job})
	if err == nil {
		auditTarget(r, job.Name)
	}
	return reply.Job, err
}

// roomForFills keeps the extend right from filling the catalog, or from getting the notes of recent imports shortened. It holds about 500 notes.
const roomForFills = 2 << 20

// vetJobOfExtend allows the two records that a fill makes. With any other, the token could make an admin's import skip rows.
func (m *member) vetJobOfExtend(r *http.Request, job *admin.Job) error {
	if mark, wasRecovered := admin.MissingRecoveryMark(m.latest.Load(), nil); wasRecovered && job.Name == mark.Name {
		*job = mark
		return nil
	}
	if !admin.IsNoteOfFill(job) {
		return m.auth.refuse(api.CodeForbidden, "the extend right records only fills, and this job needs the admin right")
	}
	job.Before = time.Time{} // a later one would keep the note for longer
	list, err := m.listJobs(r)
	const bytesPerJob = 512
	used := 0
	for i := range list.Jobs {
		if admin.IsNoteOfFill(&list.Jobs[i]) {
			used += bytesPerJob + len(list.Jobs[i].Note)
		}
	}
	if used > roomForFills {
		return m.auth.refuse(api.CodeForbidden, "the catalog has so many notes of fills that another needs the admin right")
	}
	return err
}

func (m *member) listJobs(r *http.Request) (admin.JobList, error) {
	reply, err := m.propose(r.Context(), catalog.Command{ListJobs: true})
	return admin.JobList{Jobs: append([]admin.Job{}, reply.Jobs...)}, err
}
