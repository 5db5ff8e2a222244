package codec

import "testing"

func TestEveryKindHasANameForTheAuditLog(t *testing.T) {
	for kind, name := range kindNames {
		if name == "" {
			t.Errorf("kind %d has no name in kindNames", kind)
		}
	}
}
