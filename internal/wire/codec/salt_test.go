package codec

import (
	"bytes"
	"math"
	"testing"
)

func TestSaltsOfBothWidths(t *testing.T) {
	// The larger count takes two bytes, so both ways of opening a batch are tried.
	for _, count := range []int{1, 200} {
		builder := Builder{header: BatchHeader{Kind: KindLive, Version: 1}}
		for i := range count {
			builder.add([]byte{byte(i)}, make([]byte, IDBytes), 1000)
		}
		plain := builder.AppendTo(nil)
		for _, place := range []uint64{0, MaxNarrowSalt - 1, MaxNarrowSalt, MaxNarrowSalt * (1<<32 - 1), math.MaxUint64} {
			for rules, needs := range map[Rules]Rules{RulesV6: RulesV1, RulesV7: RulesV7} {
				salt := SaltNumber(place, rules)
				command := WithSalt(bytes.Clone(plain), salt)
				if builder.SetSalt(salt); !bytes.Equal(command, builder.AppendTo(nil)) {
					t.Errorf("the salt %x gives other bytes when it is added later", salt)
				}
				if got := RulesOfCommand(command); got != needs {
					t.Errorf("the salt %x needs rules %d, want %d", salt, got, needs)
				}
				MarkResent(command)
				command = Filter(nil, command, func(int) bool { return true })
				if got, resent, _ := Unsalt(command); got != salt || !resent || Count(command) != count || Validate(command) != nil {
					t.Errorf("the salt %x came back as %x, resent %v, with %d updates of %d", salt, got, resent, Count(command), count)
				}
			}
		}
	}
}
