package expr

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode/utf8"
)

const (
	keptAtEachEnd = 490
	// surelyKept allows for a character that the cut has split.
	surelyKept = keptAtEachEnd - (utf8.UTFMax - 1)
	hashDigits = 32
	ellipsis   = "..."
)

// Abbreviate replaces the middle of a long string with a hash of the whole, so that equal strings stay equal and others stay apart.
// Stored data depends on the exact result.
func Abbreviate(text string) string {
	hash := sha256.Sum256([]byte(text))
	start, end := strings.ToValidUTF8(text[:keptAtEachEnd], ""), strings.ToValidUTF8(text[len(text)-keptAtEachEnd:], "")
	return fmt.Sprintf("%s%x%s", start+ellipsis, hash[:hashDigits/2], ellipsis+end)
}

// IsAbbreviation reports whether a stored string has the form that Abbreviate gives.
func IsAbbreviation(text string) bool {
	const middle = hashDigits + 2*len(ellipsis)
	for at := surelyKept; at <= keptAtEachEnd && at+middle+surelyKept <= len(text); at++ {
		rest, found := strings.CutPrefix(text[at:at+middle], ellipsis)
		if found && strings.TrimLeft(rest, "0123456789abcdef") == ellipsis {
			return true
		}
	}
	return false
}
