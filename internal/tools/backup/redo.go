package backup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

// StepsAfterRestore lists what an operator must redo, in order. present are the restored cluster's tokens. confirm is the
// command that says that the erasures are repeated, and gapCure the one that loads the events since the backup.
func StepsAfterRestore(m *Manifest, present []admin.TokenName, confirm, gapCure string) []string {
	steps := []string{fmt.Sprintf("Apply any schema change made since %s. The backup has version %d.\n"+
		"Keep their order. Before one that drops an entity type, repeat the\n"+
		"erasures that preceded it, as below: an erasure needs its type.\n  lately schema apply FILE",
		m.Started.Format(time.RFC3339), m.Schema.Version)}
	if len(m.Tokens)+len(present) > 0 {
		steps = append(steps, tokenStep(m.Tokens, present))
	}
	return append(steps,
		"Repeat the erasures that ended after the backup began, each as of its own time. Then confirm that, also if there\n"+
			"were none. Until then the cluster saves events, and answers no check.\n"+
			"  lately erase --repeat FILE   # the saved output of lately erase\n  lately erase ENTITY KEY --as-of TIME\n  "+confirm,
		"Repeat the imports, loads and repairs made since the backup, and fill the objects that step 1 has added.",
		"Start every stream's consumers. Then confirm that nothing is left to repeat. Until then, older windows answer\n"+
			"complete: false. If streams carry all events, name every one of them with --streams.\n  lately vouch",
		"Load the events since the backup, unless streams carry them all. If your services resume writing after the --to\n"+
			"below, give that time instead.\n  "+gapCure)
}

func tokenStep(before, present []admin.TokenName) string {
	var commands []string
	for _, t := range before {
		switch i := slices.IndexFunc(present, func(p admin.TokenName) bool { return p.Name == t.Name }); {
		case i < 0:
			commands = append(commands, fmt.Sprintf("lately token create %s --rights %s", t.Name, strings.Join(t.Rights, ",")))
		case t.Fingerprint == "":
			commands = append(commands, "# "+t.Name+" is now the token from lately certs; if you had replaced that, revoke it and create it again")
		case present[i].Fingerprint != t.Fingerprint:
			commands = append(commands, "# "+t.Name+" is now the token from lately certs, and was another at the backup")
		}
	}
	const step = "A backup holds no tokens, and the first ones from lately certs work only if --keep-tokens named them. Create the\n" +
		"others again, including any made since the backup, and give them to your services."
	return strings.Join(append([]string{step}, commands...), "\n  ")
}
