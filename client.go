// Package lately is the Go client of Lately.
package lately

import "github.com/latelydb/lately/internal/transport"

// The client's types.
type (
	Client   = transport.Client
	Config   = transport.Config
	Location = transport.Location
	Stats    = transport.Stats
)

// The client's functions.
var (
	Dial         = transport.Dial
	WithOnlyNode = transport.WithOnlyNode
)
