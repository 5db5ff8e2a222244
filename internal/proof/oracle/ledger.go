package oracle

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"github.com/latelydb/lately/internal/proof/workload"
)

// A ledger is a file that carries a model from one run to the next. Beside it,
// a file with pendingSuffix holds the plan of a run that hasn't been entered yet.
// If that run's process dies, the next one generates its events again and takes
// them as maybe saved, so its bounds are wider but still right.
const pendingSuffix = ".pending"

type ledger struct {
	Population string
	Objects    map[objectID]*Object
}

// population tells one workload, size and keyspace from another.
func population(w *workload.Workload) string {
	first := w.AppendChunk(nil, workload.History{Events: 1}, 0)[0]
	return fmt.Sprintf("%s with %d accounts (keys %04x)", w.Name, w.Accounts, uint16(first.Digest(workload.AllFields)))
}

// Open reads the ledger at path, which must be of w's population.
func Open(path string, w *workload.Workload) (*Model, error) {
	var l ledger
	if err := readGob(path, &l); err != nil {
		return nil, err
	}
	if l.Population != population(w) {
		return nil, fmt.Errorf("%s is the ledger of %s, not of %s", path, l.Population, population(w))
	}
	m := New(w)
	if l.Objects != nil {
		m.objects = l.Objects
	}

	var unfinished workload.Plan
	err := readGob(path+pendingSuffix, &unfinished)
	if errors.Is(err, os.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return nil, err
	}
	var a workload.Arrival
	for stream := w.Stream(unfinished, 0); stream.Next(&a); {
		m.MaybeSaved(&a.Event)
	}
	return m, m.Save(path)
}

// Announce notes beside the ledger at path that plan's events are about to be sent.
func Announce(path string, plan workload.Plan) error { return writeGob(path+pendingSuffix, plan) }

// Save replaces the ledger at path.
func (m *Model) Save(path string) error {
	if err := writeGob(path, ledger{population(m.workload), m.objects}); err != nil {
		return err
	}
	return os.RemoveAll(path + pendingSuffix)
}

func readGob(path string, value any) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := gob.NewDecoder(bufio.NewReader(f)).Decode(value); err != nil {
		return fmt.Errorf("%s is not a ledger: %w", path, err)
	}
	return nil
}

func writeGob(path string, value any) error {
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(f).Encode(value), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
