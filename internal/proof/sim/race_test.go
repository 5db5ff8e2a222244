//go:build race

package sim

// A simulation has one goroutine, so the race detector only makes it ten times slower.
const defaultSeeds, storySeeds = 30, 1
