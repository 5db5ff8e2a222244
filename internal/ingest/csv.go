package ingest

import (
	"errors"
	"strings"
)

// dialect splits CSV rows into cells. It differs from encoding/csv in that a stray quote spoils only its own line,
// where encoding/csv takes every line up to the next quote with it; and in that cells alias the text.
type dialect struct {
	separator    byte
	newline      string
	width        int  // cells in a row; 0 while looking for the header
	backslashes  bool // a quote inside quotes is written \", and not ""
	keepsPadding bool // spaces around an unquoted cell are part of it
}

type cell struct {
	text   string
	quoted bool
}

// maxQuotedBytes is how far past its first line a row may run, through line breaks inside quotes.
const maxQuotedBytes = 64 << 10

var (
	errOpenQuote  = errors.New("has a quote that is never closed")
	errAfterQuote = errors.New(`has a stray quote: a quoted cell ends at its closing quote, and a quote inside it is written ""`)
	// PostgreSQL and MySQL quote nothing between tabs, nor Redshift and SQLite between bars.
	errQuoteOrText = errors.New("has a quote that would join whole rows into one cell. If quotes are plain text in this file, export it as CSV or JSON")
)

// split appends the cells of text's first row, and returns that row's size. A bad row's size is that of one line.
func (d dialect) split(text string, cells []cell) (row []cell, size int, err error) {
	line, rest, _ := strings.Cut(text, d.newline)
	lineSize := len(text) - len(rest)
	if strings.IndexByte(line, '"') < 0 {
		for {
			end := strings.IndexByte(line, d.separator)
			if end < 0 {
				return append(cells, d.unquoted(line)), lineSize, nil
			}
			cells, line = append(cells, d.unquoted(line[:end])), line[end+1:]
		}
	}

	text = text[:min(len(text), lineSize+maxQuotedBytes)]
	for at := 0; ; at++ {
		var c cell
		c, at, err = d.cell(text, at)
		if err != nil {
			return cells, lineSize, err
		}
		cells = append(cells, c)
		if at < len(text) && text[at] == d.separator {
			continue
		}
		size = min(at+1, len(text))
		if size > lineSize && (len(cells) != d.width || at == lineSize+maxQuotedBytes) {
			// The quote that seemed to close it belongs to another row.
			return cells, lineSize, errors.New("has a quote that is not closed on this line")
		}
		if size > lineSize && (d.separator == '\t' || d.separator == '|') && d.mayBeRows(text[:size]) {
			return cells, lineSize, errQuoteOrText
		}
		return cells, size, nil
	}
}

// mayBeRows reports whether the first and the last of some lines would each be a whole row if quotes were text.
func (d dialect) mayBeRows(lines string) bool {
	first, rest, _ := strings.Cut(strings.TrimSuffix(lines, d.newline), d.newline)
	last := rest[strings.LastIndex(rest, d.newline)+1:]
	return strings.Count(first, string(d.separator)) == d.width-1 && strings.Count(last, string(d.separator)) == d.width-1
}

// cell reads the cell at text[at:], and returns where the separator or line break after it is.
func (d dialect) cell(text string, at int) (c cell, end int, err error) {
	start := at
	for at < len(text) && text[at] == ' ' {
		at++
	}
	if at == len(text) || text[at] != '"' {
		end = d.cellEnd(text, at)
		return d.unquoted(text[start:end]), end, nil
	}
	closing, escapes := d.closingQuote(text, at+1)
	if closing < 0 {
		return c, 0, errOpenQuote
	}
	end = d.cellEnd(text, closing+1)
	if trimPadding(text[closing+1:end]) != "" {
		return c, 0, errAfterQuote
	}
	c = cell{text: text[at+1 : closing], quoted: true}
	switch {
	case escapes && d.backslashes:
		c.text = withoutBackslashes.Replace(c.text)
	case escapes:
		c.text = strings.ReplaceAll(c.text, `""`, `"`)
	}
	return c, end, nil
}

var withoutBackslashes = strings.NewReplacer(`\"`, `"`, `\\`, `\`)

// closingQuote finds the quote that ends the cell whose text starts at text[at], or returns -1.
func (d dialect) closingQuote(text string, at int) (closing int, escapes bool) {
	special := `"`
	if d.backslashes {
		special = `"\`
	}
	for at < len(text) {
		i := strings.IndexAny(text[at:], special)
		if i < 0 {
			break
		}
		at += i
		if text[at] == '"' && (d.backslashes || !strings.HasPrefix(text[at:], `""`)) {
			return at, escapes
		}
		at, escapes = at+2, true
	}
	return -1, false
}

func (d dialect) cellEnd(text string, at int) int {
	for at < len(text) && text[at] != d.separator && text[at] != d.newline[0] {
		at++
	}
	return at
}

func (d dialect) unquoted(text string) cell {
	if d.keepsPadding {
		return cell{text: strings.TrimRight(text, "\r")}
	}
	return cell{text: trimPadding(text)}
}

func trimPadding(text string) string {
	if text == "" || (text[0] > ' ' && text[len(text)-1] > ' ') {
		return text
	}
	return strings.Trim(text, " \t\r")
}

var withBackslashes = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// write returns text that is read as the cell.
func (d dialect) write(c cell) string {
	switch {
	case !c.quoted:
		return c.text
	case d.backslashes:
		return `"` + withBackslashes.Replace(c.text) + `"`
	}
	return `"` + strings.ReplaceAll(c.text, `"`, `""`) + `"`
}
