package wire

// JoinHalves makes one answer of two copies' replies with RoleHalf, unless they disagree about who the voters are.
// Of two that are equally far it takes the second.
func JoinHalves(first, second Reply) (joined Reply, ok bool) {
	joined = second
	if first.Position > second.Position {
		joined = first
	}
	joined.Role = RoleQuorum
	return joined, first.Membership == second.Membership
}
