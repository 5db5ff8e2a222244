package owed

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// The record of a stop has a section for each shard with debts. The sixth and seventh releases wrote their deposits in the same layout.
//
//	section: | shard | flags | bytes that are unused | count | debts |
//	debt:    | unused | since | flags | a run of codec.Deposits, as bytes |

// Stop returns the record that takes the ledger through a reboot.
func (l *Ledger) Stop() (record []byte) {
	for id, a := range l.accounts {
		if len(a.entries) > 0 {
			record = varint.Append(record, uint64(id), varint.Flags(false, false, true), 0, uint64(len(a.entries)))
		}
		for _, e := range a.entries {
			var deposits []byte
			for command := range codec.Commands(e.Commands) {
				deposits = codec.AppendDeposit(deposits, codec.Anyone, command)
			}
			record = codec.AppendBytes(varint.Append(record, 0, uint64(e.SinceMs), varint.Flags(false, e.IsShared)), deposits)
		}
	}
	return record
}

// Start takes over the debts of the node's last process, from the record of its stop or else from the store. It returns the sections
// that have deposits.
func (l *Ledger) Start(record []byte, now replica.Instant, wallMs int64) (rest []byte) {
	for id := range shardmap.ShardID(len(l.accounts)) {
		stored := l.config.Store.TakeDebts(id)
		for d := range In(stored) {
			if len(record) == 0 {
				l.Add(id, d, now, wallMs)
			}
		}
	}
	for r := varint.NewReader(record); r.More(); {
		var hasDebts bool
		section, id := r.Rest(), replica.ReadGroup(&r)
		r.Flags(new(bool), new(bool), &hasDebts)
		r.Bytes()
		for range r.Count() {
			var isShared bool
			_, sinceMs := r.Uvarint(), int64(r.Uvarint())
			r.Flags(new(bool), &isShared)
			var commands []byte
			for _, command := range codec.Deposits(r.Bytes()) {
				commands = codec.AppendCommand(commands, command)
			}
			if hasDebts {
				l.Add(id, New(commands, sinceMs, isShared), now, wallMs)
			}
		}
		if !hasDebts {
			rest = append(rest, section[:len(section)-len(r.Rest())]...)
		}
	}
	return rest
}
