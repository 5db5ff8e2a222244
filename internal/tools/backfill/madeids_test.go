package backfill

import (
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/ingest"
)

// importMade imports files with made IDs. Several are parts of one export.
func (c *cluster) importMade(options Import, files ...[]payment) (Report, error) {
	var sources []ingest.Source
	for _, file := range files {
		text := csvOf(file)
		sources = append(sources, ingest.Source{Name: "file", Data: strings.NewReader(text), Size: int64(len(text))})
	}
	j := NewJob(c, c, sources, Options{Mapping: ingest.Mapping{MakeIDs: true, Parts: len(files) > 1}})
	j.atOnce = 1
	return j.Import(c.t.Context(), options)
}

func TestMadeIDsThatRepeatAPartOfAnImportAreRefused(t *testing.T) {
	rows := series("p", 10, hour, noon-hour)
	first, second := rows[:5], rows[4:]
	for _, wait := range []int64{0, 11 * minute} {
		for want, cure := range map[int][][]payment{10: {second}, 11: {first, second}} {
			c := start(t)
			_, err := c.importMade(Import{}, first)
			c.must(err)
			c.pass(wait)
			for _, file := range [][]payment{second, second[:1]} {
				c.refused("--overlap", func() (Report, error) { return c.importMade(Import{}, file) })
			}
			for range 2 {
				_, err = c.importMade(Import{Overlap: true}, cure...)
				c.must(err)
				c.want("c1", "n", day, want)
			}
		}
	}
}

func TestMadeIDsOfARerunOrALongerExportNeedNoFlag(t *testing.T) {
	rows := series("p", 10, hour, noon-hour)
	newestFirst := slices.Clone(rows)
	slices.Reverse(newestFirst)
	c := start(t)
	c.killAfter(1, func() (Report, error) { return c.importMade(Import{}, rows[:3]) })
	for _, file := range [][]payment{rows[:5], rows[:5], rows[:7], newestFirst} {
		_, err := c.importMade(Import{}, file)
		c.must(err)
		c.want("c1", "n", day, len(file))
		c.pass(11 * minute)
	}
}
