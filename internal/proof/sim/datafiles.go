package sim

import (
	"errors"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
)

// This file is a process's shell around its data files. It does nothing unless the shape is onDisk.

// readPages ends each read by itself, so they overtake each other.
func (p *process) readPages(reads []*disk.Read) {
	for _, read := range reads {
		p.onDisk(func() {
			p.c.stats["pages read"]++
			if read.Run(); p.disk.Crashed() {
				return
			}
			p.worker.Resume(p.Mono(), []*disk.Read{read})
			p.runDue()
			p.stepIfWanted()
		})
	}
}

// adoptFor reports whether a task has to wait for the disk, and will then be applied again.
func (p *process) adoptFor(t *store.Task) (waits bool) {
	if t.Err == nil && t.Adopts {
		p.c.stats["busy entities adopted"]++
		p.onDisk(t.Machine.AdoptBusy)
	}
	if waits = errors.Is(t.Err, store.ErrAdoptFirst); waits {
		p.onDisk(func() {
			t.Adopt()
			p.apply([]*store.Task{t})
		})
	}
	return waits
}

// mergeNowAndThen acts as if memory were short, since so few events would never make a merge due.
func (p *process) mergeNowAndThen() {
	c := p.c
	p.unless(&p.diskStalled, c.about(maintenanceInterval), func() {
		machines := p.machines()
		c.rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
		if len(machines) > 0 && c.chance(0.1) {
			machines[0].PurgeIfDue(p.WallMs(), 0)
			p.verifyData()
		}
		if i := slices.IndexFunc(machines, func(m *store.Machine) bool { return m.Damage() != nil }); i >= 0 {
			c.audit.expectDamage(p, machines[i].Damage())
		}
		if merge := p.store.NextMerge(machines, p.WallMs(), true); merge != nil {
			p.stepMerge(merge)
		} else {
			p.mergeNowAndThen()
		}
	})
}

func (p *process) stepMerge(merge *store.Merge) {
	p.onDisk(func() {
		switch done, err := merge.Step(); {
		case !done:
			p.stepMerge(merge)
			return
		case err == nil:
			p.c.stats["merges"]++
		case errors.Is(err, store.ErrDataDamaged):
			p.c.audit.expectDamage(p, err)
		case !errors.Is(err, store.ErrRetired) && !errors.Is(err, engine.ErrMergeOvertaken):
			p.check("merging", err)
		}
		p.mergeNowAndThen()
	})
}

// verifyData is the pass that a node makes once a day.
func (p *process) verifyData() {
	for _, m := range p.machines() {
		m.Verify(func() error { return nil })
	}
}

// damageDataFile spoils a bit of a running node's data file. A check, a merge or a transfer may meet that before the node verifies its files.
func (s *injector) damageDataFile() {
	m := s.machines[s.rand.IntN(s.nodes)]
	paths := m.dataFiles()
	if p := m.process; p != nil && len(paths) > 0 && m.mayLose(subtleLoss, false) {
		m.lose(subtleLoss)
		path := pick(s.rand, paths...)
		s.logf("%v gets a flipped bit: %s", m, path)
		m.disk.FlipBit(path, s.rand.IntN(8*512))
		s.lasts("damaged data file", func() { p.perform(p.verifyData) })
	}
}

func (m *machine) dataFiles() []string {
	return slices.DeleteFunc(m.disk.Paths(), func(path string) bool { return !strings.HasPrefix(path, "/data/data/") })
}

func (p *process) machines() (machines []*store.Machine) {
	for id := range p.shards.Groups() {
		if v := p.view(id); v != nil {
			machines = append(machines, v.Machine)
		}
	}
	return machines
}
