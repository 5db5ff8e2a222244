package codec

import "github.com/latelydb/lately/internal/wire/api"

// IsShadow reports whether an answer was asked for a shadow value. k may be nil.
func (k *NamedCheck) IsShadow(p *Plan, answer int) bool {
	return k != nil && k.shadowNames != nil && k.Values[k.ValueOfAnswer(p, answer)].Shadow
}

// SplitShadow takes a result that has an answer for each of the check's values, and moves those of the shadow values to its Shadow.
func (k *NamedCheck) SplitShadow(result *api.CheckResult) {
	if k.shadowNames == nil {
		return
	}
	all, shadow := result.Answers, &api.CheckResult{Names: k.shadowNames, SchemaVersion: result.SchemaVersion, At: result.At}
	result.Answers, result.Names, result.Shadow, shadow.Answers = all[:0], k.servedNames, shadow, make([]api.Answer, 0, len(k.shadowNames))
	for i := range all {
		if k.Values[i].Shadow {
			shadow.Answers = append(shadow.Answers, all[i])
		} else {
			result.Answers = append(result.Answers, all[i])
		}
	}
	clear(all[len(result.Answers):])
}
