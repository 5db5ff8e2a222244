package codec

// Rules is a version of the way in which a shard applies its log.
//
// Two copies must never apply one entry differently, whichever release each runs. So a release keeps every earlier
// version of the rules, and a shard moves to a later one at an entry of its own log, once every node knows it.
type Rules uint8

// The versions of the rules. A shard starts with RulesV1.
const (
	RulesV1 Rules = 1 + iota
	RulesV2
	RulesV3
	RulesV4
	RulesV5
	RulesV6
	RulesV7
	RulesV8

	NewestRules = RulesV8
)

// OldestServedRules are the oldest under which a cluster serves clients, and every node and client must know them. Earlier
// rules only read the logs, checkpoints and backups that were written under them.
const OldestServedRules = RulesV7

// SetRules returns the command that moves a shard to later rules. Rules that it has already are a Duplicate.
func SetRules(rules Rules) []byte { return []byte{byte(KindSetRules), byte(rules)} }

// OrFirst reads a field that the first release leaves out: zero means RulesV1.
func (r Rules) OrFirst() Rules { return max(r, RulesV1) }

// RulesOfCommand returns the rules that a shard must have before the command enters its log.
func RulesOfCommand(command []byte) Rules {
	var batch Batch
	kind := KindOf(command)
	if hasHistory(command) {
		return RulesV8
	}
	if kind == KindImport && batch.Open(command) {
		return batch.Chunk.Rules()
	}
	if kind == KindRepair && len(command) > 1 && RepairAction(command[1]) == RepairSplit {
		return RulesV3
	}
	if kind == KindRepair && len(command) > 1 && RepairAction(command[1]) == RepairRemoveRuns {
		return RulesV4
	}
	if kind == KindImportStep && len(command) > 1 && ImportAction(command[1]) == ImportName || hasWideSalt(command) {
		return RulesV7
	}
	if kind == KindRedact {
		r := NewReader(command[1:])
		r.Uvarint() // the schema's version
		if _, longKey := r.field(); len(longKey.Fields) > 0 {
			return RulesV6
		}
	}
	if isOfRules7Consumer(command) {
		return RulesV7
	}
	if kind == KindAdvanceStream && len(command) > 1 && command[1]&flagSchema != 0 {
		return RulesV4
	}
	if kind == KindMarkMissing && hasMissingSpans(command) || kind == KindNoteLacks && hasLackingEntities(command) {
		return RulesV6
	}
	return kind.Rules()
}

// Rules returns the version of the rules that introduced this kind of command. Kinds are numbered in that order.
func (k Kind) Rules() Rules {
	switch {
	case k > KindEndTopUp:
		return RulesV8
	case k > KindNotePending:
		return RulesV7
	case k > KindSourceStopped:
		return RulesV6
	case k > KindSchemaInForce:
		return RulesV5
	case k > KindMarkMissing:
		return RulesV4
	case k > KindBackedUp:
		return RulesV3
	case k > KindSetRules:
		return RulesV2
	}
	return RulesV1
}
