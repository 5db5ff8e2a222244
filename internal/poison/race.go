//go:build race

package poison

// Enabled says that this build overwrites released memory.
const Enabled = true
