// Package display writes answers, reports and progress for the person at a terminal.
//
// Keys and values are chosen by whoever sends an event, so none is printed in a way that a terminal would act on.
package display

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

// Printable quotes text that would break a line up, or talk to the terminal.
func Printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool {
		return r == ' ' || r == '"' || r == unicode.ReplacementChar || !unicode.IsPrint(r)
	}) {
		return strconv.Quote(text)
	}
	return text
}

// JSON prints a value on one line.
func JSON(out io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return EncodedJSON(out, encoded)
}

// EncodedJSON escapes the unprintable characters that JSON allows raw, such as U+009B, which starts a terminal's
// command, and U+202E, which reverses the text. They can only be inside strings, so the value stays the same.
func EncodedJSON(out io.Writer, encoded []byte) error {
	var line strings.Builder
	for _, r := range strings.TrimSpace(string(encoded)) {
		if r < ' ' || unicode.IsPrint(r) {
			line.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&line, `\u%04x`, unit)
		}
	}
	_, err := fmt.Fprintln(out, line.String())
	return err
}
