package codec

import "fmt"

// kindNames are how the audit log names commands.
var kindNames = [kinds]string{
	KindInvalid:          "invalid",
	KindLive:             "save",
	KindImport:           "import",
	KindErase:            "erase",
	KindLegacyErasure:    "erase",
	KindErasure:          "erase",
	KindCutoff:           "block erased keys",
	KindSetSchema:        "set schema",
	KindMarkFilled:       "mark filled",
	KindExtendLoss:       "extend loss",
	KindAcceptLoss:       "accept loss",
	KindRewind:           "rewind",
	KindRestoreBegin:     "begin restore",
	KindRestorePage:      "restore page",
	KindRestoreEnd:       "end restore",
	KindFollow:           "follow archive",
	KindImportStep:       "track an import",
	KindLoad:             "load a table",
	KindSourceStopped:    "end a promotion's gap",
	KindRedact:           "remove erased keys",
	KindBlock:            "block erased keys",
	KindRepair:           "repair",
	KindStream:           "consume",
	KindAdvanceStream:    "advance stream",
	KindOpenStream:       "open stream",
	KindMoveStream:       "move stream",
	KindRetireStream:     "retire stream",
	KindVouch:            "vouch for history",
	KindBackedUp:         "note backup",
	KindNoteLacks:        "note a stream's lacks",
	KindSaveTally:        "save a tally of dead letters",
	KindMarkMissing:      "mark missing events",
	KindMarkRejected:     "mark rejected records",
	KindNoteCarriedLacks: "note a stream's lacks",
	KindShedIDs:          "shed IDs",
	KindChangeRoster:     "change roster",
	KindNotePending:      "note pending events",
	KindSchemaInForce:    "schema in force",
	KindEndOverlap:       "end overlap",
	KindEndTopUp:         "end top-up",
	KindSetRules:         "set rules",

	KindSeal:               "seal",
	KindExtendUnsealedLoss: "extend loss",
}

func (k Kind) String() string {
	if k >= kinds || kindNames[k] == "" {
		return fmt.Sprint("command ", byte(k))
	}
	return kindNames[k]
}
