package store

import (
	"bytes"
	"fmt"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/wal"
	"github.com/latelydb/lately/internal/wire/varint"
)

// replay folds the log's records into the state that they describe. It keeps no
// entry's data: those are read again when their turn comes to be applied.
type replay struct {
	self         shardmap.NodeID
	groups       map[shardmap.ShardID]*replayedGroup
	incarnations map[shardmap.NodeID]uint64
	floor        wal.LSN
	hasFloor     bool
	keptAtStop   []byte
}

type replayedGroup struct {
	ballot     replica.Ballot
	checkpoint Checkpoint
	entries    replica.LogBuilder
	commit     replica.Index
	// moving holds entries that were saved again, until the record that says that they all were.
	moving []sizedEntry
	// annexBase is zero if the group has no annex.
	annexBase replica.Position
	annex     replica.LogBuilder
}

type sizedEntry struct {
	replica.Entry
	size int
}

func (p *replay) group(id shardmap.ShardID) *replayedGroup {
	g := p.groups[id]
	if g == nil {
		g = &replayedGroup{checkpoint: Checkpoint{Group: id}}
		p.groups[id] = g
	}
	return g
}

func readTrust(r *varint.Reader) replica.Trust {
	return replica.Trust(r.AtMost(uint64(replica.Trusted)))
}

func (p *replay) visit(at wal.LSN, record []byte) error {
	r := varint.NewReader(record)
	p.keptAtStop = nil
	switch kind := recordKind(r.Uvarint()); kind {
	case entryRecord, movingRecord:
		g := p.group(replica.ReadGroup(&r))
		e, commit := readEntry(&r)
		size := len(e.Data)
		e.Data, e.At = nil, replica.Address(at)
		if kind == movingRecord {
			g.moving = append(g.moving, sizedEntry{e, size})
		} else if r.Err() == nil {
			g.entries.Put(e, size)
			g.commit = max(g.commit, commit)
		}
	case annexEntryRecord:
		g := p.group(replica.ReadGroup(&r))
		if e, _ := readEntry(&r); r.Err() == nil {
			e.At = replica.Address(at)
			g.annex.Put(e, len(e.Data))
		}
	case annexRecord:
		var isNew bool
		g := p.group(replica.ReadGroup(&r))
		if r.Flags(&isNew); isNew {
			g.annex = replica.LogBuilder{}
		}
		g.annexBase = replica.ReadPosition(&r)
	case movedRecord:
		// Earlier ones are left from a crash, and the first ones may have been trimmed.
		g := p.group(replica.ReadGroup(&r))
		count := int(min(r.Uvarint(), uint64(len(g.moving))))
		for _, e := range g.moving[len(g.moving)-count:] {
			g.entries.Put(e.Entry, e.size)
		}
		g.moving = nil
	case ballotRecord, receiptRecord:
		g := p.group(replica.ReadGroup(&r))
		g.ballot = replica.Ballot{Epoch: replica.Epoch(r.Uvarint()), Vote: replica.ReadNodeID(&r), Trust: readTrust(&r)}
		if kind == receiptRecord {
			g.ballot.Receipt = replica.Receipt{Holder: replica.ReadNodeID(&r), Token: r.Uvarint()}
			r.Flags(&g.ballot.Receipt.Marked)
		}
	case checkpointRecord:
		var dropLog bool
		g := p.group(replica.ReadGroup(&r))
		g.checkpoint.Serial = r.Uvarint()
		r.Flags(&dropLog)
		g.checkpoint.Base = replica.ReadBase(&r)
		if dropLog {
			g.entries = replica.LogBuilder{}
		}
	case dropRecord:
		delete(p.groups, replica.ReadGroup(&r))
	case incarnationRecord:
		id := replica.ReadNodeID(&r)
		p.incarnations[id] = r.Uvarint()
	case doubtRecord:
		p.doubt(readTrust(&r), r.Uvarint())
	case floorRecord:
		p.floor, p.hasFloor = wal.LSN(r.Uvarint()), true
	case stopRecord:
		p.keptAtStop = bytes.Clone(r.Bytes())
	default:
		r.Fail()
	}
	if err := r.Err(); err != nil {
		return fmt.Errorf("log record at %d: %w", at, err)
	}
	return nil
}

func (p *replay) doubt(trust replica.Trust, incarnation uint64) {
	p.incarnations[p.self] = incarnation
	for _, g := range p.groups {
		g.ballot.Trust, g.ballot.Receipt.Marked = min(g.ballot.Trust, trust), false
		if trust == replica.WentBack {
			g.ballot.Receipt = replica.Receipt{}
		}
	}
}

func (p *replay) hasReceipt() bool {
	for _, g := range p.groups {
		if g.ballot.Receipt.Holder != 0 {
			return true
		}
	}
	return false
}
