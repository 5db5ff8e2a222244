package shardmap

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
)

// namePattern keeps names safe to print in logs, pages and file names.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.:-]{0,127}$`)

// ValidateName checks the name of a node, zone, machine or token; what says which it is.
func ValidateName(what, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s: %.140q must be 1 to 128 letters, digits and _ . : -, starting with a letter or digit", what, name)
	}
	return nil
}

// Validate checks what a node says of itself.
func (n Node) Validate() error {
	err := ValidateName("name", n.Name)
	if n.Zone != "" {
		err = errors.Join(err, ValidateName("zone", n.Zone))
	}
	if n.Machine != "" {
		err = errors.Join(err, ValidateName("machine", n.Machine))
	}
	if host, port, splitErr := net.SplitHostPort(n.Addr); splitErr != nil || host == "" || port == "" {
		err = errors.Join(err, fmt.Errorf("address: %.140q must be HOST:PORT", n.Addr))
	}
	return err
}

// Validate checks what users of a map rely on: it has a schema and shards,
// and every group wants at least one node and names none twice.
func (m *Map) Validate() error {
	if m.Version == 0 || m.Schema == nil || len(m.Shards) == 0 || len(m.Shards) >= int(Catalog) {
		return errors.New("the map lacks a version, a schema or shards")
	}
	for i, n := range m.Nodes {
		if n.ID == 0 || (i > 0 && n.ID <= m.Nodes[i-1].ID) {
			return fmt.Errorf("the map's node %q has a zero or misplaced ID", n.Name)
		}
	}
	for id, s := range m.Groups() {
		if len(s.Want) == 0 {
			return fmt.Errorf("the map wants %v on no node", id)
		}
		for i, node := range s.Want {
			if _, ok := search(m.Nodes, node); !ok || slices.Contains(s.Want[:i], node) {
				return fmt.Errorf("the map wants %v on node %d, which is unknown or named twice", id, node)
			}
		}
	}
	return nil
}
