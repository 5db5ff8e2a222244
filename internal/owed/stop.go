package owed

import (
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// The record of a stop has a section for each shard with debts. It has the layout in which nodes kept clients' deposits under RulesV6,
// so those become debts, and the seventh release reads debts as deposits.
//
//	section: | shard | flags: is whole, has lost entries | the updates of those, as bytes | count | debts |
//	debt:    | unused | since | flags: two unused, is shared, is blind | a run of | sender 8 | command as bytes |, as bytes |

// Stop returns the record that takes the ledger through a reboot. whole is as in Start.
func (l *Ledger) Stop(whole []shardmap.ShardID) (record []byte) {
	for id, a := range l.accounts {
		if isWhole := slices.Contains(whole, shardmap.ShardID(id)); isWhole || len(a.entries) > 0 {
			record = varint.Append(record, uint64(id), varint.Flags(isWhole), 0, uint64(len(a.entries)))
		}
		for _, e := range a.entries {
			var run []byte
			for command := range codec.Commands(e.Commands) {
				run = codec.AppendCommand(binary.LittleEndian.AppendUint64(run, codec.Anyone), command)
			}
			record = codec.AppendBytes(varint.Append(record, 0, uint64(e.SinceMs), varint.Flags(false, false, e.IsShared, e.IsBlind)), run)
		}
	}
	return record
}

// Start takes over the debts of the node's last process, from the record of its stop or else from the store. It returns the shards of which
// a stop under RulesV6 has kept every pending event that the node knew.
func (l *Ledger) Start(record []byte, now replica.Instant, wallMs int64) (whole []shardmap.ShardID) {
	for id := range shardmap.ShardID(len(l.accounts)) {
		stored := l.config.Store.TakeDebts(id)
		for d := range In(stored) {
			if len(record) == 0 {
				l.Add(id, d, now, wallMs)
			}
		}
	}
	for r := varint.NewReader(record); r.More(); {
		var isWhole, hasLostEntries bool
		id := shardmap.ShardID(r.AtMost(uint64(len(l.accounts) - 1)))
		r.Flags(&isWhole, &hasLostEntries)
		if lostUpdates := r.Bytes(); isWhole && !hasLostEntries && len(lostUpdates) == 0 {
			whole = append(whole, id)
		}
		for range r.Count() {
			var isShared, isBlind bool
			_, sinceMs := r.Uvarint(), int64(r.Uvarint())
			r.Flags(new(bool), new(bool), &isShared, &isBlind)
			var commands []byte
			for run := codec.NewReader(r.Bytes()); run.More(); {
				run.Uint64()
				commands = codec.AppendCommand(commands, run.Bytes())
			}
			d := New(commands, sinceMs, isShared)
			d.IsBlind = isBlind
			l.Add(id, d, now, wallMs)
		}
	}
	return whole
}
