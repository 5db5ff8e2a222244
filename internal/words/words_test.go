package words

import (
	"strings"
	"testing"
)

func TestCountsAndLists(t *testing.T) {
	for _, c := range []struct{ got, want string }{
		{Count(0, "copy"), "0 copies"},
		{Count(1, "copy"), "1 copy"},
		{Count(12_000, "longer key"), "12,000 longer keys"},
		{List(nil), ""},
		{List([]string{"a"}), "a"},
		{List([]string{"a", "b"}), "a and b"},
		{List(strings.Split("abcdefg", "")), "a, b, c, d, e, f and g"},
		{List(strings.Split("abcdefgh", "")), "a, b, c, d, e, f and 2 more"},
	} {
		if c.got != c.want {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}
