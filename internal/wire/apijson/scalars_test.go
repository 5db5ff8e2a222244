package apijson

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/go-faster/jx"
)

func TestStringsAndFloatsAreWrittenAsTheLibraryWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"a", "gate 12", "plain text", "=;?", "ü", "€", "😀", "\u2028", "\ufffd", "\x7f"}
	for round := range 50_000 {
		text := ""
		for range random.IntN(6) {
			text += pieces[random.IntN(len(pieces))]
		}
		if at := random.IntN(len(text) + 1); round%2 == 0 {
			text = text[:at] + string([]byte{byte(random.Uint32())}) + text[at:]
		}
		f := []float64{
			float64(random.Int64()>>random.IntN(64)) / math.Pow10(random.IntN(7)), -float64(random.IntN(3)) / 1e4,
			math.Float64frombits(random.Uint64()), math.Inf(1), math.NaN(),
		}[round%5]
		var want jx.Writer
		want.StrEscape(text)
		want.Float64(f)
		if got := appendFloat(appendQuoted(nil, text), f); string(got) != string(want.Buf) {
			t.Fatalf("got %s, want %s", got, want.Buf)
		}
	}
}
