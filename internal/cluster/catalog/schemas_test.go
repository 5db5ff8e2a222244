package catalog

import (
	"bytes"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestEarlierSchemasAreKeptFromTheSeventhRulesOnWhileTheyFit(t *testing.T) {
	h := start(t)
	h.accept(Command{Rules: codec.RulesV6})
	h.accept(Command{Schema: withType(t, h.Map(), "second")})
	if bytes.Contains(h.Marshal(), []byte("earlier")) || h.ignore(Command{ShowSchema: 2}).Schema != nil {
		t.Fatal("a catalog of the sixth rules differs from the last release's")
	}
	h.accept(Command{Rules: codec.RulesV7})
	second := h.Map().Schema.YAML()
	h.accept(Command{Schema: withType(t, h.Map(), "third")})
	var err error
	if h.State, err = Unmarshal(h.Marshal()); err != nil {
		t.Fatal(err)
	}
	if got := h.ignore(Command{ShowSchema: 2}).Schema.YAML(); !bytes.Equal(got, second) {
		t.Errorf("version 2 was\n%s\nand is shown as\n%s", second, got)
	}
	h.refuse(Command{ShowSchema: 1}, "its oldest is 2, and its newest 3")

	for _, name := range []string{"fourth", "fifth", "sixth", "seventh"} {
		large := withType(t, h.Map(), name)
		large.Zones = map[string][]byte{"padding": []byte(strings.Repeat("x", maxEarlierSchemaBytes/3))}
		h.accept(Command{Schema: large})
	}
	h.refuse(Command{ShowSchema: 4}, "its oldest is 5, and its newest 7")
}
