//go:build !linux

package bucket

// revalidate does nothing, since only Linux runs the nodes of a region.
func revalidate(string) error { return nil }

func mountOf(string) (mountID, error) { return mountID{}, nil }
