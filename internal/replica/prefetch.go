package replica

import "github.com/latelydb/lately/internal/prefetch"

// PrefetchDepth is how many pointers lie between a copy and the farthest memory that an ordinary step needs.
const PrefetchDepth = 3

// Prefetch loads into the CPU's cache the memory that is so many pointers away from the copy, from 0 to PrefetchDepth. It changes
// nothing.
func (c *Copy) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.ToWrite(c)
	case 1:
		prefetch.ToWrite(c.log)
		prefetch.ToWrite(c.lead)
	case 2:
		prefetchLast(c.log.slots, 2)
		prefetchLast(c.log.origins, 1)
		prefetchLast(c.log.cached, 1)
		prefetchLast(c.log.memberships, 1)
		if c.lead != nil {
			prefetchLast(c.lead.followers, 1)
		}
	case 3:
		prefetchLast(c.log.membership().Voters, 1)
		if c.lead != nil {
			for _, f := range c.lead.followers {
				prefetch.ToWrite(f)
			}
		}
	}
}

func prefetchLast[T any](values []T, count int) {
	last := values[max(len(values)-count, 0):]
	prefetch.Start(last, len(last))
}

// PrefetchRole loads what Ballot, Serves and Confirms read of the copy itself.
func (c *Copy) PrefetchRole() {
	prefetch.Value(&c.ballot)
	prefetch.Value(&c.applied)
	prefetch.Value(&c.lead)
}
