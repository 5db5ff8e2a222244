package ingest

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"github.com/latelydb/lately/internal/wire/api"
)

// readFolders takes values from a path such as events/type=payment/part-0.parquet. Spark, Hive and DuckDB leave the
// columns that they partition by out of the files themselves. It returns a note for each value.
func (p *plan) readFolders(path string) (notes []string, _ error) {
	for folder := range strings.SplitSeq(filepath.Dir(path), string(filepath.Separator)) {
		name, text, found := strings.Cut(folder, "=")
		if !found {
			continue
		}
		name, text = unescapeFolder(name), unescapeFolder(text)
		isNull := text == "__HIVE_DEFAULT_PARTITION__" || text == "NULL"
		if !isNull {
			p.addFolderClues(name, text)
		}
		c := p.resolve(name)
		if len(c.feeds) == 0 && !c.excluded && !slices.ContainsFunc(p.cluesIn(name, 0), func(c clue) bool { return isTelltale(c.key) || c.isOfUnwrapped() }) {
			p.otherFolders = append(p.otherFolders, otherFolder{name, isNull})
		}
		for _, f := range c.feeds {
			s := &p.slots[f.slot]
			if s.field == nil {
				continue
			}
			s.inFolder = true
			if isNull {
				continue
			}
			var err error
			s.constant, err = newBuilder(p).value(s, &input{Value: api.StringValue(text), origin: csvCell})
			if err != nil && !p.isDropped(f.slot) {
				return nil, fmt.Errorf("the folder %s: %w. If it doesn't give that field, give --ignore %s", folder, err, argument(name))
			}
			p.folders = append(p.folders, folderValue{f.slot, name, text})
			notes = append(notes, fmt.Sprintf("rows without %s take it from the folder %s", s.name, folder))
		}
	}
	return notes, nil
}

// unescapeFolder leaves text as it is if a percent sign in it begins no escape.
func unescapeFolder(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

// otherFolder names a column that the schema doesn't declare.
type otherFolder struct {
	name   string
	isNull bool
}

// noteOtherFolders follows a file's last row. Each such folder is an ignored column, whose value may be what any row has lacked.
func (s *survey) noteOtherFolders(p *plan) {
	for _, folder := range p.otherFolders {
		use := s.ignore(p, folder.name)
		for value, kinds := range s.lacking.kinds {
			if len(kinds) > 0 && !folder.isNull {
				use.instead.add(value)
			}
		}
	}
}

// addFolderClues takes a folder such as op=u for a member of the records. Ordinary events may lie in such a folder too, so
// it counts as a respelt name, which refuses the file until the mapping says which kinds count.
func (p *plan) addFolderClues(name, text string) {
	for _, c := range p.cluesIn(name, 0) {
		if !c.leads && !isObjectKey(c.key) && c.key != placeKey && c.key != placeDetailKey {
			// A snapshot's mark is heeded only in a record that is known for an insert.
			c.value, c.respelt = api.StringValue(text), c.respelt || c.key != snapshotKey
			p.folderClues = append(p.folderClues, c)
		}
	}
}

// noteFolderClues enters those of the folders' clues for which the current record has no value.
func (b *builder) noteFolderClues() {
	for _, c := range b.folderClues {
		if own, _ := (envelope{clues: b.clues, prefix: c.prefix, respelt: true}).find(c.key); own.value.IsAbsent() {
			b.clues = slices.Insert(b.clues, 0, c)
		}
	}
}

// folderValue is what a folder gives to a slot. A row's Text carries it too, so that a rejected row keeps it in another folder.
type folderValue struct {
	slot       int
	name, text string
}

// withFolders adds to the text of a JSON object the folders' values that the current record lacks.
func (b *builder) withFolders(text string) string {
	for _, f := range b.folders {
		if !b.inputs[f.slot].IsAbsent() {
			continue
		}
		var e jx.Encoder
		if value := b.slots[f.slot].constant; value.Kind() == api.KindString {
			e.Str(value.Text())
		} else if !value.IsAbsent() {
			e.RawStr(value.String())
		} else {
			continue
		}
		text = string(Record{JSON: []byte(text)}.With(f.name, Record{JSON: e.Bytes()}).JSON) + "\n"
	}
	return text
}

// folderNames returns the cells that withFolders puts before the header's.
func (t *table) folderNames(p *plan) (names string) {
	for _, f := range p.folders {
		if t.source[f.slot] == noColumn {
			names = t.write(cell{f.name, true}) + string(t.separator) + names
		}
	}
	return names
}

// withFolders adds the folders' values to the text of a row. cells is nil if the row couldn't be split.
func (t *table) withFolders(p *plan, text string, cells []cell) string {
	var before string
	for _, f := range p.folders {
		switch column := t.source[f.slot]; {
		case column == noColumn:
			before = t.write(cell{f.text, true}) + string(t.separator) + before
		case cells != nil && cells[column].value().IsAbsent():
			cells = slices.Clone(cells)
			cells[column] = cell{f.text, true}
			var written []string
			for _, c := range cells {
				written = append(written, t.write(c))
			}
			text = strings.Join(written, string(t.separator)) + t.newline
		}
	}
	return before + text
}
