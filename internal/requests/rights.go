package requests

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// sendersOf has every command that a client may send, and the rights of which any one allows it. An admin has all rights. A kind that isn't
// listed is the cluster's own. RightExtend allows a command only for objects that are on trial: see vetForExtend.
var sendersOf = [256]wire.Rights{
	codec.KindLive:        wire.RightWrite,
	codec.KindMarkMissing: wire.RightWrite | wire.RightStream | wire.RightExtend,

	codec.KindStream:           wire.RightStream,
	codec.KindAdvanceStream:    wire.RightStream,
	codec.KindOpenStream:       wire.RightStream,
	codec.KindMoveStream:       wire.RightStream,
	codec.KindNoteLacks:        wire.RightStream,
	codec.KindNoteCarriedLacks: wire.RightStream,
	codec.KindMarkRejected:     wire.RightStream,
	codec.KindSaveTally:        wire.RightStream,

	codec.KindImport:     wire.RightAdmin | wire.RightExtend,
	codec.KindMarkFilled: wire.RightAdmin | wire.RightExtend,

	codec.KindImportStep:         wire.RightAdmin,
	codec.KindLoad:               wire.RightAdmin,
	codec.KindRepair:             wire.RightAdmin,
	codec.KindEndTopUp:           wire.RightAdmin,
	codec.KindRetireStream:       wire.RightAdmin,
	codec.KindCutoff:             wire.RightAdmin,
	codec.KindRedact:             wire.RightAdmin,
	codec.KindErasure:            wire.RightAdmin,
	codec.KindBlock:              wire.RightAdmin,
	codec.KindVouch:              wire.RightAdmin,
	codec.KindBackedUp:           wire.RightAdmin,
	codec.KindExtendLoss:         wire.RightAdmin,
	codec.KindExtendUnsealedLoss: wire.RightAdmin,
	codec.KindSourceStopped:      wire.RightAdmin,
	codec.KindRestoreBegin:       wire.RightAdmin,
	codec.KindRestorePage:        wire.RightAdmin,
	codec.KindRestoreEnd:         wire.RightAdmin,
	codec.KindFollow:             wire.RightAdmin,
}

// rightsOfSender are those that a check with an event needs.
const rightsOfSender = wire.RightRead | wire.RightWrite

// rightToAsk returns the rights that a query needs.
func rightToAsk(query *codec.ParsedQuery) wire.Rights {
	if len(query.Data) == 0 {
		return 0 // it only finds the primary
	}
	switch {
	case codec.InspectsStreams(query.Data):
		return wire.RightStream
	case codec.InspectsForAFill(query.Data):
		return wire.RightExtend
	case codec.IsInspection(query.Data):
		return wire.RightAdmin // it lists keys
	case query.Event.Use.CountsPending():
		return wire.RightRead | wire.RightWrite // other checks will count its event
	}
	return wire.RightRead
}

const notOnTrial = "the extend right fills only objects that are on trial, and this needs the admin right"

// vetForExtend judges a valid command that only the extend right allows, by the schema that the shard has applied.
func (s *Server) vetForExtend(shard shardmap.ShardID, command []byte) (status wire.Status, why string) {
	view := s.readPath.View(shard)
	if view == nil {
		return wire.NotPrimary, replicaset.NotPrimary.String()
	}
	var current *schema.Schema
	if view.Machine.Shard != nil {
		current = view.Machine.Shard.Schema()
	}
	if current == nil {
		return wire.Unavailable, shardLacksSchema
	}
	return judgeExtending(current, command)
}

const shardLacksSchema = "the shard has yet to apply the command's version of the schema"

func judgeExtending(current *schema.Schema, command []byte) (status wire.Status, why string) {
	version, isAllowed := current.Version, false
	var chunk codec.Batch
	if chunk.Open(command) {
		version = chunk.Version
		isAllowed = chunk.Chunk.FillsOnly() && len(chunk.Chunk.Erased.Blockings) == 0 && (version != current.Version || feedsOnlyTrials(current, &chunk))
	} else if control, _ := codec.ParseControl(command); control.Kind == codec.KindMarkFilled {
		version = control.Version
		isAllowed = version != current.Version || !slices.ContainsFunc(control.Objects, func(o codec.ObjectRef) bool { return !current.IsOnTrial(o.Entity, o.Object) })
	} else {
		isAllowed = control.Missing.FlagsOnly(current.OnTrial)
	}
	switch {
	case !isAllowed:
		return wire.Forbidden, notOnTrial
	case version > current.Version:
		return wire.Unavailable, shardLacksSchema
	}
	return wire.OK, "" // the shard refuses a command of an earlier version, and its sender then knows why
}

func feedsOnlyTrials(current *schema.Schema, chunk *codec.Batch) bool {
	reader := engine.NewUpdateReader(current)
	for range chunk.Count {
		key, body, _ := chunk.Next()
		objects, trials := 0, 0
		reader.Affected(key, body, func(object *codec.Slot) {
			if objects++; current.IsOnTrial(codec.EntityOf(key), object.ID) {
				trials++
			}
		})
		if objects == 0 || trials < objects {
			return false
		}
	}
	return true
}
