package codec

import "slices"

// A recovery takes a shard back to a copy that may lack what a job has sent. So from RulesV8 on, the command that ends a job names the
// history on which the job began, by the stamp of the shard's last recovery then. A shard with another history answers Overtaken.
//
// Such a command has the bit namesHistory in its first byte, and ends with that stamp. It keeps its kind, and so the right that it needs.
const namesHistory = 0x80

// OnHistory returns a command of a kind that ends a job, for a shard whose ErasureState.RecoveredAt is still the given one.
func OnHistory(command []byte, recoveredAt int64) []byte {
	named := AppendTime(slices.Clone(command), recoveredAt)
	named[0] |= namesHistory
	return named
}

// mayNameHistory lists the kinds that end a job. The ends of a top-up and of an erasure have had a field for the stamp since before RulesV8.
func (k Kind) mayNameHistory() bool {
	return k == KindLoad || k == KindMarkFilled || k == KindImportStep || k == KindRepair
}

func hasHistory(command []byte) bool {
	return len(command) > TimeBytes && command[0]&namesHistory != 0 && Kind(command[0]&^namesHistory).mayNameHistory()
}

// cutHistory sets the command's kind and the history that it names, and returns what lies between them.
func (c *Control) cutHistory(command []byte) []byte {
	if c.Kind = KindOf(command); c.Kind == KindInvalid {
		return nil
	}
	if c.NamesHistory = hasHistory(command); c.NamesHistory {
		end := len(command) - TimeBytes
		command, c.RecoveredAt = command[:end], LoadTime(command[end:])
	}
	return command[1:]
}
