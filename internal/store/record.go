package store

import (
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/wal"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A record is its kind, then varints. docs/internals/file-formats.md lists them.
type recordKind uint64

const (
	entryRecord recordKind = iota + 1
	ballotRecord
	checkpointRecord
	dropRecord
	incarnationRecord
	doubtRecord
	floorRecord
	movingRecord
	movedRecord
	receiptRecord
	stopRecord
	annexRecord
	annexEntryRecord
)

func (s *Store) begin(kind recordKind, numbers ...uint64) []byte {
	return varint.Append(append(s.header[:0], byte(kind)), numbers...)
}

func (s *Store) save(header, data []byte) replica.Address {
	s.header = header
	return replica.Address(s.log.Append(header, data))
}

// SaveEntry supersedes the group's entries at and after e's index, so cutting a
// tail and replacing it are one step. Commit lets a restart replay without a primary.
func (s *Store) SaveEntry(group shardmap.ShardID, e *replica.Entry, commit replica.Index) replica.Address {
	return s.saveEntry(entryRecord, group, e, commit)
}

func (s *Store) saveEntry(kind recordKind, group shardmap.ShardID, e *replica.Entry, commit replica.Index) replica.Address {
	header := s.begin(kind, uint64(group), uint64(e.Epoch), uint64(e.Index), uint64(e.Index-commit), uint64(e.Stamp))
	return s.save(replica.AppendVoters(header, e.Voters, e.Swap), e.Data)
}

// SaveAnnexEntry is SaveEntry for the group's annex.
func (s *Store) SaveAnnexEntry(group shardmap.ShardID, e *replica.Entry) replica.Address {
	return s.saveEntry(annexEntryRecord, group, e, e.Index)
}

// SaveAnnex records the position after which the group's annex begins, or zero if it has none. With isNew, the entries of any earlier
// annex stop counting.
func (s *Store) SaveAnnex(group shardmap.ShardID, base replica.Position, isNew bool) {
	s.save(base.Append(s.begin(annexRecord, uint64(group), varint.Flags(isNew))), nil)
}

// SaveAgain copies a group's last entries to the log's end, and returns their new
// addresses. They count only as a whole: half of them would supersede the rest.
// Unlike the other saves it may read from the disk.
func (s *Store) SaveAgain(group shardmap.ShardID, entries []replica.Entry) ([]replica.Address, error) {
	if _, err := s.Fill(group, entries, nil); err != nil {
		return nil, err
	}
	if !s.Fits(entries...) {
		return nil, disk.ErrFull
	}
	addresses := make([]replica.Address, len(entries))
	for i := range entries {
		addresses[i] = s.saveEntry(movingRecord, group, &entries[i], 0)
	}
	s.save(s.begin(movedRecord, uint64(group), uint64(len(entries))), nil)
	return addresses, nil
}

func readEntry(r *varint.Reader) (e replica.Entry, commit replica.Index) {
	e.Position = replica.ReadPosition(r)
	commit = e.Index - replica.Index(r.AtMost(uint64(e.Index)))
	e.Stamp = int64(r.Uvarint())
	e.Voters, e.Swap = replica.ReadVoters(r)
	e.Data = slices.Clip(r.Take(uint64(len(r.Rest()))))
	if e.Index == 0 {
		r.Fail()
	}
	return e, commit
}

// SaveBallot records a copy's epoch, vote, trust and receipt.
func (s *Store) SaveBallot(group shardmap.ShardID, b replica.Ballot) {
	if b.Vote != 0 || b.Trust == replica.Trusted {
		s.keepsMark.Store(false)
	}
	fields := []uint64{uint64(group), uint64(b.Epoch), uint64(b.Vote), uint64(b.Trust)}
	if r := b.Receipt; r.Holder != 0 {
		s.save(varint.Append(s.begin(receiptRecord, fields...), uint64(r.Holder), r.Token, varint.Flags(r.Marked)), nil)
		return
	}
	s.save(s.begin(ballotRecord, fields...), nil)
}

// SaveCheckpoint publishes a checkpoint file. With dropLog, the group's earlier entries stop counting.
func (s *Store) SaveCheckpoint(c Checkpoint, dropLog bool) {
	s.save(c.Base.Append(s.begin(checkpointRecord, uint64(c.Group), c.Serial, varint.Flags(dropLog))), nil)
}

// SaveDrop voids all earlier records of the group.
func (s *Store) SaveDrop(group shardmap.ShardID) { s.save(s.begin(dropRecord, uint64(group)), nil) }

// SaveIncarnation records the highest incarnation known of a node.
func (s *Store) SaveIncarnation(id shardmap.NodeID, incarnation uint64) {
	if id == s.config.Self {
		s.incarnation.Store(incarnation)
	}
	s.save(s.begin(incarnationRecord, uint64(id), incarnation), nil)
}

// SaveDoubt lowers every copy's trust and gives this node a new incarnation. It
// is one record, so that no crash can leave some of the copies trusted.
func (s *Store) SaveDoubt(trust replica.Trust, incarnation uint64) {
	s.incarnation.Store(incarnation)
	s.save(s.begin(doubtRecord, uint64(trust), incarnation), nil)
}

// SaveStop saves what a stopping node has only in memory. The next Open returns it as State.KeptAtStop, if it is the log's last record.
func (s *Store) SaveStop(kept []byte) { s.save(s.begin(stopRecord, uint64(len(kept))), kept) }

// SaveFloor says that the records before the address are no longer needed.
func (s *Store) SaveFloor(at replica.Address) { s.save(s.begin(floorRecord, uint64(at)), nil) }

// floorOf returns the address that SaveFloor has put in a record, or 0 for a record of another kind.
func floorOf(record []byte) wal.LSN {
	if r := varint.NewReader(record); recordKind(r.Uvarint()) == floorRecord {
		return wal.LSN(r.Uvarint())
	}
	return 0
}

// Fill reads the data of evicted entries back from the log. It appends them to
// buffer, and returns that.
func (s *Store) Fill(group shardmap.ShardID, entries []replica.Entry, buffer []byte) ([]byte, error) {
	for i := range entries {
		e := &entries[i]
		if !e.Evicted {
			continue
		}
		grown, err := s.log.Read(wal.LSN(e.At), buffer)
		if err != nil {
			return buffer, fmt.Errorf("reading entry %d of %v: %w", e.Index, group, err)
		}
		r := varint.NewReader(grown[len(buffer):])
		kind, savedGroup := recordKind(r.Uvarint()), replica.ReadGroup(&r)
		saved, _ := readEntry(&r)
		holdsEntry := kind == entryRecord || kind == movingRecord || kind == annexEntryRecord
		if r.Err() != nil || !holdsEntry || savedGroup != group || saved.Position != e.Position {
			return buffer, fmt.Errorf("entry %d of %v is not at its place in the log", e.Index, group)
		}
		buffer, e.Data, e.Evicted = grown, saved.Data, false
	}
	return buffer, nil
}
