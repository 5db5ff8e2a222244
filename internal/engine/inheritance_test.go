package engine

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// This file says what the children of a doubling get of each part of their parent's state, and of each kind of command (doubling.go).
// For a new part, decide whether a child may keep all of it once it has opened. If not, leaveParent must see to it.

var inheritedFields = map[string]string{
	"all of it, since it concerns the whole shard or can't be told from a sibling's": `
		gapState.openLoss gapState.seal gapState.repairedUndone gapState.doubtsBefore gapState.repairs gapState.split gapState.schemaInForce
		gapState.recoveries missingEvents.unlisted missingEvents.unlistedIn missingEvents.silent missingEvents.healing
		onceState.wroteAt onceState.changedAt onceState.streams onceState.tallies onceState.streamTimes onceState.streamRepeats
		onceState.revisions onceState.revision onceState.lastUnique onceState.droppedUpTo onceState.repaired onceState.repairedIDs
		onceState.ahead onceState.aheadEvents onceState.sparseEvents
		erasureState.blocked erasureState.cutoffs erasureState.unsearched erasureState.impositions erasureState.erasures
		history.completeFrom history.gap history.fedFrom history.fillUntil history.cuts history.loads recordState.late recordState.raisedLimits`,
	"all of it, since an ID names no key; it expires as it would have":    `onceState.ids onceState.idHold onceState.idHeap onceState.laterIDs history.fill`,
	"what the checkpoint has, and what its own entities have added since": `history.orphans history.lateFirsts`,
	"what concerns all entities, or its own": `
		gapState.repair gapState.losses gapState.lacks gapState.expiredLacks gapState.imports gapState.missing gapState.expiredMarks
		missingEvents.marks missingEvents.spans missingEvents.records`,
	"every span, with a tally that it shares with its siblings":  `onceState.ledgers`,
	"nothing, since its sums are of the siblings' events too":    `onceState.lastChange onceState.lateIDs`,
	"what any promoted or restored shard gets, which is nothing": `gapState.roster gapState.settledAt gapState.overlap`,
}

func TestEachPartOfTheStateHasARuleForADoubling(t *testing.T) {
	var decided []string
	for _, fields := range inheritedFields {
		decided = append(decided, strings.Fields(fields)...)
	}
	st := new(store)
	parts := map[uintptr]bool{reflect.ValueOf(&st.late).Pointer(): true, reflect.ValueOf(&st.raisedLimits).Pointer(): true}
	for _, layer := range []any{&st.gapState, &st.missing, &st.onceState, &st.erasureState, new(history)} {
		v := reflect.ValueOf(layer).Elem()
		for i := range v.NumField() {
			field := v.Type().Field(i)
			if name := v.Type().Name() + "." + field.Name; !field.Anonymous && !slices.Contains(decided, name) {
				t.Errorf("inheritedFields lacks %s", name)
			}
			parts[v.Field(i).UnsafeAddr()] = true
		}
	}
	for tag, part := range st.byTag() {
		if _, isAncestry := part.(ancestrySection); part != nil && !isAncestry && !parts[reflect.ValueOf(part).Pointer()] {
			t.Errorf("section %d is none of inheritedFields", tag)
		}
	}
	const (
		ownEntities = "records and leaves of its own entities, and all notes"
		ownFiles    = "the files that have any of its entities"
		allOfIt     = "all of it"
	)
	items := map[byte]string{
		itemHead: allOfIt, itemState: "inheritedFields", itemRecord: ownEntities, itemLeaf: ownEntities, itemIDs: allOfIt, itemEnd: allOfIt,
		itemDetachedIDs: allOfIt, itemManifest: ownFiles, itemFile: ownFiles,
	}
	if len(items) != itemKinds-1 {
		t.Error("some kind of a snapshot's items has no rule")
	}
}

// replayedKinds are those that a child applies just as its parent did, but for a sibling's records. No outcome of theirs may depend on
// those, and TestChildrenTogetherEqualTheirParent must draw each.
var replayedKinds = []codec.Kind{
	codec.KindLive, codec.KindImport, codec.KindSetSchema, codec.KindMarkFilled, codec.KindAcceptLoss, codec.KindRewind, codec.KindSetRules,
	codec.KindRepair, codec.KindStream, codec.KindAdvanceStream, codec.KindOpenStream, codec.KindRetireStream, codec.KindRedact, codec.KindVouch,
	codec.KindBackedUp, codec.KindBlock, codec.KindMarkMissing, codec.KindExtendLoss, codec.KindShedIDs, codec.KindSchemaInForce, codec.KindEndOverlap, codec.KindEndTopUp,
	codec.KindNoteLacks, codec.KindSaveTally, codec.KindCutoff, codec.KindErasure, codec.KindChangeRoster, codec.KindMoveStream,
	codec.KindSourceStopped, codec.KindImportStep, codec.KindNotePending, codec.KindMarkRejected, codec.KindNoteCarriedLacks, codec.KindLoad,
	codec.KindSeal, codec.KindExtendUnsealedLoss,
}

func TestEachKindOfCommandHasARuleForADoubling(t *testing.T) {
	for kind := codec.KindLive; codec.KindOf([]byte{byte(kind)}) == kind; kind++ {
		if isNeverReplayed := kind.Restores() || kind.IsLegacyErasure(); !isNeverReplayed && !slices.Contains(replayedKinds, kind) {
			t.Errorf("replayedKinds lacks kind %d (%v)", kind, kind)
		}
	}
}
