package client

import "github.com/latelydb/lately/internal/wire/api"

// errOtherSchema ends a check whose Options.Schema is no longer the cluster's. A caller that has taken only that version's fields
// from a record must read it again, or a newer version would save the event without the fields that it has added.
var errOtherSchema = api.Errorf(api.CodeUnavailable, "the schema has changed since the event was read")

func (o *Options) rulesOut(view *View) bool { return o.Schema != 0 && o.Schema != view.Schema.Version }
