// Package words puts counts and lists into English, for messages that people read.
package words

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// MaxListed is how many items a sentence names before it counts the rest.
const MaxListed = 6

// Count gives "1 copy" or "12,000 copies".
func Count(n int, noun string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(n, noun, "")
}

// List gives "a", "a and b" or "a, b, c, d, e, f and 9 more".
func List(items []string) string {
	if len(items) > MaxListed+1 {
		items = append(slices.Clip(items[:MaxListed]), fmt.Sprint(len(items)-MaxListed, " more"))
	}
	return english.WordSeries(items, "and")
}

// Capitalize raises the first letter of text, which must begin with an ASCII character.
func Capitalize(text string) string { return strings.ToUpper(text[:1]) + text[1:] }
