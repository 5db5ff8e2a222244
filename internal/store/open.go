package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/wal"
)

// State is what Open found.
type State struct {
	// Copies are in order of group.
	Copies       []Copy
	Incarnations map[shardmap.NodeID]uint64
	Floor        replica.Address
	// Doubts says, for people, why copies have become suspect.
	Doubts []string
	// KeptAtStop is what the last run gave to SaveStop.
	KeptAtStop []byte
}

// Copy is one copy as its disk has it. Machine holds the checkpoint, and none of the log.
type Copy struct {
	Saved      replica.Saved
	Checkpoint Checkpoint
	Machine    *Machine
}

// Open verifies the log, loads the checkpoints, and decides how far each copy
// can be trusted. That decision is durable before the mark moves.
func Open(config Config) (*Store, State, error) {
	salt, err := drawIncarnationSalt(config.Rand)
	if err != nil {
		return nil, State{}, err
	}
	s := &Store{config: config, incarnationSalt: salt}
	last, _ := config.Mark.Get()
	s.NoteTrustedSkew(last.TrustedSkew)
	s.data.users, s.data.lists = map[checkpoint.Ref]int{}, map[uint64][]engine.File{}
	p := &replay{self: config.Self, groups: map[shardmap.ShardID]*replayedGroup{}, incarnations: map[shardmap.NodeID]uint64{}}
	options := wal.Options{Cluster: config.Map.Cluster, SegmentBytes: config.SegmentBytes, Rand: config.Rand, Each: config.Each, Floor: floorOf}
	log, found, err := wal.Open(config.FS, filepath.Join(config.Dir, "log"), options, p.visit)
	if err != nil {
		return nil, State{}, err
	}
	s.log = log
	state, err := s.recover(p, found)
	if err != nil {
		for _, c := range state.Copies {
			c.Machine.Close()
		}
		return nil, State{}, errors.Join(err, log.Close())
	}
	return s, state, nil
}

func (s *Store) recover(p *replay, found wal.Recovery) (state State, err error) {
	for _, dir := range []string{s.checkpointDir(), s.idDir(), s.dataDir()} {
		if err := checkpoint.RemoveDrafts(s.config.FS, dir); err != nil {
			return state, err
		}
	}
	files, err := checkpoint.List(s.config.FS, s.checkpointDir())
	if err != nil {
		return state, err
	}

	state.Incarnations = p.incarnations
	s.incarnation.Store(p.incarnations[s.config.Self])
	incarnation := s.IncarnationAbove(p.incarnations[s.config.Self])
	trust, doubt := s.assessTrust(p, found)
	if s.resumesFounding(p, found) {
		s.saveBootstrap(p, incarnation)
		trust, doubt = replica.Unproven, "the node stopped while its cluster was being created"
	}
	s.setMarkAside(p, found, trust)
	switch {
	case s.config.Bootstrap && !found.Empty:
		return state, errors.New("a new cluster needs an empty data directory, and this one holds a log")
	case s.config.Bootstrap:
		s.saveBootstrap(p, incarnation)
	case trust != replica.Trusted:
		state.Doubts = append(state.Doubts, doubt)
		s.SaveDoubt(trust, incarnation)
		p.doubt(trust, incarnation)
	case p.hasReceipt():
		// The holder then refuses a late copy of the deposit. The step is the smallest, so that it overtakes no clone.
		p.incarnations[s.config.Self]++
		s.SaveIncarnation(s.config.Self, p.incarnations[s.config.Self])
	}
	if !p.hasFloor || found.Start > p.floor {
		p.floor = found.Start
		s.SaveFloor(replica.Address(p.floor))
	}
	state.Floor = replica.Address(p.floor)
	if len(p.keptAtStop) > 0 && trust != replica.WentBack {
		state.KeptAtStop = p.keptAtStop
		s.SaveStop(nil) // so that a crash of this run can't pass for a stop
	}

	if err := s.loadCopies(p, files, incarnation, &state); err != nil {
		return state, err
	}
	if err := s.loadCrashes(state.Copies); err != nil {
		return state, err
	}
	if len(state.Doubts) > 0 {
		if err := s.log.NewID(); err != nil {
			return state, err
		}
	}
	if _, err := s.log.Sync(); err != nil {
		return state, err
	}
	if _, err := s.Sync(); err != nil {
		return state, err
	}
	for _, c := range state.Copies {
		s.holdCheckpoint(c.Checkpoint)
	}
	return state, s.deleteUnheldFiles()
}

func (s *Store) saveBootstrap(p *replay, incarnation uint64) {
	p.incarnations[s.config.Self] = incarnation
	s.SaveIncarnation(s.config.Self, incarnation)
	for id, place := range s.config.Map.Groups() {
		if slices.Contains(place.Want, s.config.Self) {
			g := p.group(id)
			g.ballot.Trust, g.checkpoint.Base.Membership.Voters = replica.Trusted, place.Want
			s.SaveCheckpoint(g.checkpoint, false)
			s.SaveBallot(id, g.ballot)
		}
	}
}

func (s *Store) loadCopies(p *replay, files []checkpoint.Ref, incarnation uint64, state *State) error {
	newest := map[shardmap.ShardID]uint64{}
	for _, f := range files {
		newest[shardmap.ShardID(f.Group)] = f.Serial
		s.serial.Store(max(s.serial.Load(), f.Serial))
	}
	ids := slices.Sorted(maps.Keys(p.groups))
	for _, g := range p.groups {
		s.serial.Store(max(s.serial.Load(), g.checkpoint.Serial))
	}
	state.Copies = make([]Copy, len(ids))
	damage := make([]error, len(ids))
	s.each(len(ids), func(i int) { state.Copies[i], damage[i] = s.loadCopy(p.groups[ids[i]], newest[ids[i]]) })

	for i, err := range damage {
		if err == nil {
			continue
		}
		if !isLoss(err) {
			return fmt.Errorf("loading %v: %w; nothing was deleted, so start the node again. "+
				"If one file stays unreadable, and the other nodes are healthy, delete that file: they then refill this copy", ids[i], err)
		}
		state.Doubts = append(state.Doubts, fmt.Sprintf("%v: %v", ids[i], err))
		p.incarnations[s.config.Self] = incarnation
		s.SaveIncarnation(s.config.Self, incarnation)
		s.SaveBallot(ids[i], state.Copies[i].Saved.Ballot)
		s.SaveCheckpoint(state.Copies[i].Checkpoint, true)
		if p.groups[ids[i]].annexBase.Index != 0 {
			s.SaveAnnex(ids[i], replica.Position{}, true)
		}
	}
	return nil
}

// loadCopy always returns a copy. With an error, it is one that went back, to
// the newest checkpoint that can be read or else to nothing.
func (s *Store) loadCopy(g *replayedGroup, newestSerial uint64) (Copy, error) {
	c := Copy{Checkpoint: g.checkpoint, Saved: replica.Saved{Ballot: g.ballot, Commit: g.commit, Bootstrap: s.config.Bootstrap}}
	var err error
	c.Machine, err = s.loadFile(&c.Checkpoint)
	if err == nil {
		var whole bool
		c.Saved.Log, whole = g.entries.Finish(c.Checkpoint.Base)
		if whole && g.annexBase.Index != 0 {
			c.Saved.Annex, whole = g.annex.Finish(replica.Base{Position: g.annexBase})
		}
		if whole {
			return c, nil
		}
		err = fmt.Errorf("entries after the checkpoint are missing: %w", disk.ErrDamaged)
	} else {
		// A damaged log may end before the record that published the file that is there.
		c.Checkpoint = Checkpoint{Group: g.checkpoint.Group, Serial: newestSerial}
		var newestErr error
		if c.Machine, newestErr = s.loadFile(&c.Checkpoint); newestErr != nil && !isLoss(newestErr) {
			err = newestErr
		}
		if c.Machine != nil && c.Checkpoint.Base.Epoch.Branch() != g.ballot.Epoch.Branch() {
			c.Machine.Close()
			c.Machine = nil
			s.idFiles.release(c.Checkpoint.Serial)
			s.data.releaseFor(c.Checkpoint)
		}
		if c.Machine == nil {
			c.Checkpoint, c.Machine = Checkpoint{Group: g.checkpoint.Group}, s.NewMachine(g.checkpoint.Group)
		}
		c.Saved.Log = replica.NewLog(c.Checkpoint.Base)
	}
	c.Saved.Annex = nil
	c.Saved.Ballot = replica.Ballot{Epoch: max(g.ballot.Epoch, c.Checkpoint.Base.Epoch), Vote: s.config.Self, Trust: replica.WentBack}
	return c, err
}

func (s *Store) each(n int, work func(int)) {
	if s.config.Each != nil {
		s.config.Each(n, work)
		return
	}
	for i := range n {
		work(i)
	}
}

// isLoss reports whether an error shows that a file is missing or has the wrong bytes. A call that has failed shows nothing of the file.
func isLoss(err error) bool {
	var failedCall syscall.Errno
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) && !errors.As(err, &failedCall)
}
