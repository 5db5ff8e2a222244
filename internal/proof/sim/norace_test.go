//go:build !race

package sim

const defaultSeeds, storySeeds = 600, 4
