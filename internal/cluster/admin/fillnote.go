package admin

import "strings"

// NotePrefix begins the name of a job that holds the note of an import, a fill or a repair.
const NotePrefix = "history-2-"

// FilledPrefix begins the name of a job that holds how many events a fill's files had. It needs RulesV8.
const FilledPrefix = "history-filled-"

// A note's first byte has its kind in the low bits.
const noteKindMask, noteOfFill = 0x3f, 4

// IsNoteOfFill reports whether a job is what a fill records. Such a job is never done, and takes none of the room for repairs.
func IsNoteOfFill(job *Job) bool {
	const hashDigits = 16
	isNamed := func(prefix string) bool {
		return strings.HasPrefix(job.Name, prefix) && len(job.Name) == len(prefix)+hashDigits
	}
	return (isNamed(FilledPrefix) || isNamed(NotePrefix) && len(job.Note) > 0 && job.Note[0]&noteKindMask == noteOfFill) && !job.Done && !job.Repair
}
