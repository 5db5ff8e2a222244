package schema

import (
	"errors"
	"fmt"
)

// SplitNames returns the names of the check's values that aren't shadow, and of those that are.
func (c *Check) SplitNames() (served, shadow []string) {
	for _, value := range c.Values {
		if value.Shadow {
			shadow = append(shadow, value.Name)
		} else {
			served = append(served, value.Name)
		}
	}
	return served, shadow
}

// checkShadows follows the rest of the compilation. A value takes on the doubts of those that it reads, so only a shadow value may read one.
func (c *checkCompiler) checkShadows() {
	refuseRead := func(reader int, setting string, read int) {
		if values := c.check.Values; values[read].Shadow && !values[reader].Shadow {
			c.fail(reader, setting, fmt.Errorf("reads %s, which is a shadow value; give %s `shadow: true` too, or take that from %[1]s", values[read].Name, values[reader].Name))
		}
	}
	for _, e := range c.Expressions {
		for _, read := range e.Reads {
			refuseRead(e.Value, "expr", read)
		}
	}
	for _, hop := range c.Hops {
		refuseRead(hop.Value, "over", hop.List)
	}
	if served, shadow := c.check.SplitNames(); served == nil && shadow != nil {
		c.fail(0, "shadow", errors.New("leaves the check no value for its callers; a check that nobody acts on yet needs no shadow"))
	}
}
