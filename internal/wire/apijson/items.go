package apijson

import "github.com/latelydb/lately/internal/wire/api"

// Items writes a list of items as a reply has it.
func (e *Encoder) Items(items api.Items) { e.items(items) }
