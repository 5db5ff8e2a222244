package ingest

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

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
		if unescaped, err := url.PathUnescape(text); err == nil {
			text = unescaped
		}
		for _, f := range p.resolve(name).feeds {
			s := &p.slots[f.slot]
			if s.field == nil {
				continue
			}
			s.inFolder = true
			if text == "__HIVE_DEFAULT_PARTITION__" || text == "NULL" {
				continue
			}
			var err error
			s.constant, err = newBuilder(p).value(s, &input{Value: api.StringValue(text), origin: csvCell})
			if err != nil {
				return nil, fmt.Errorf("the folder %s: %w. If it doesn't give that field, give --ignore %s", folder, err, argument(name))
			}
			notes = append(notes, fmt.Sprintf("rows without %s take it from the folder %s", s.name, folder))
		}
	}
	return notes, nil
}
