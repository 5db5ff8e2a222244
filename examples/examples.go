// Package examples holds schemas to start from. The directories beside it hold whole fraud rules, as programs.
package examples

import _ "embed" // for go:embed

// Tallowmere is the schema of a made-up payments marketplace, which the demo and the benchmark use.
//
//go:embed tallowmere.yaml
var Tallowmere []byte

// Checkout is a named check of twelve values, to append to Tallowmere.
//
//go:embed checkout.yaml
var Checkout []byte
