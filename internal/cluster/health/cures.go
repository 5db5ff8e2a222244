package health

import (
	"fmt"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// cure returns the one command that ends a gap, and what else an operator should know. A test compares it with docs/gaps.md.
func (s *Survey) cure(g *admin.Gap, streams []admin.StreamReport, awaitsVouch bool) (command, advice string) {
	if g.Table != "" {
		return "lately load " + g.Table + " FILE... --replace --as-of TIME",
			fmt.Sprintf("Begin the export of the whole table after %s, and give that time. No repair or fill ends this gap.", formatMillis(g.Until.UnixMilli()))
	}
	switch g.Code {
	case api.WhyObjectAdded.Code(), api.WhyKeepRaised.Code():
		return "lately import --only " + g.Source + " FILE...", ""
	case api.WhyNotLoaded.Code():
		return "lately load " + g.Source + " FILE...", "If a load has begun, let it end, or run it again with the same files. " +
			"A table that takes events needs a snapshot from after it was added, with --replace and --as-of."
	case api.WhyNotVouched.Code():
		return "lately vouch", "First repeat the erasures, imports, loads and repairs that were undone."
	case api.WhyImportUnfinished.Code():
		return "lately import FILE...", "Let the import end, or run it again with the same files."
	case api.WhyStreamBehind.Code():
		return "lately consume --stream " + g.Source + " --brokers HOST:PORT --topic NAME", "Give it the flags that it had before."
	case api.WhyLateRecord.Code():
		return "lately import FILE...", "The files are the dead letters that have the code too_late."
	case api.WhyFirstSeen.Code():
		return "lately repair --from FIRST --to LAST FILE...", "It must cover all events, since a first sighting may be of any age."
	case api.WhyRecovery.Code(), api.WhyRestore.Code():
		if len(streams) > 0 {
			advice = `If streams carry all events, "lately vouch --streams" has them end it instead.`
		}
		if awaitsVouch {
			advice = strings.TrimSpace(`Run "lately vouch" first, which may move its end. ` + advice)
		}
	case api.WhyRepairUnfinished.Code():
		advice = "Let the repair end, or run it again."
	case api.WhyDeadLetter.Code(), api.WhyBadField.Code():
		advice = "Or send the records again under their IDs, corrected."
	case api.WhyUnreadableRecord.Code():
		advice = "If those records held no events, restart the consumers with --unreadable-is-junk instead."
	case api.WhyValueLacking.Code():
		advice = fmt.Sprintf("If records may rightly lack that, restart the consumers with --absent %s instead.", strings.Join(g.Values, " --absent "))
	case api.WhyAmbiguousRecord.Code():
		advice = fmt.Sprintf("If they were read rightly, give the consumers the flag that their log names instead: %s.", strings.Join(g.Values, ", "))
	case api.WhyPendingLost.Code(), api.WhyEventUnsaved.Code():
		if !g.NeedsCure {
			return cureByStreams(g, streams)
		}
	}
	lateness := api.MaxLateness.Milliseconds()
	if len(streams) > 0 {
		lateness *= 2
	}
	repair, p := s.repairOf(g)
	if g.TopUpBy.After(s.now) && !g.Until.IsZero() {
		p = codec.Period{From: max(g.From.UnixMilli(), 0), To: g.Until.UnixMilli()}.Widen(time.Minute.Milliseconds()) // as the shards do
		advice += fmt.Sprintf(" Export the files after %s, or give --brokers and --topic then. Finish by %s. After that it takes %s",
			formatMillis(p.To+lateness), formatMillis(g.TopUpBy.Truncate(time.Second).UnixMilli()), repair)
		return fmt.Sprintf("lately top-up --from %s --to %s --events NUMBER FILE...", formatMillis(p.From), formatMillis(p.To)), strings.TrimSpace(advice)
	}
	if p.To+lateness > s.now.UnixMilli() {
		advice += fmt.Sprintf(" Export the files after %s, since late events can arrive until then.", formatMillis(p.To+lateness))
	}
	return repair, strings.TrimSpace(advice)
}

func cureByStreams(g *admin.Gap, streams []admin.StreamReport) (command, advice string) {
	advice = fmt.Sprintf("The streams end it once they have passed %s.", formatMillis(g.Until.Add(api.MaxLateness).UnixMilli()))
	if g.Code == api.WhyEventUnsaved.Code() {
		advice += " An event that they haven't brought by then is in none of them, and needs a repair."
	}
	if !g.AwaitsNaming {
		return "", advice
	}
	var names []string
	for _, stream := range streams {
		names = append(names, stream.Name)
	}
	return "lately vouch --streams " + strings.Join(names, ","), "That states, once, that you have no other stream. " + advice
}

func (s *Survey) repairOf(g *admin.Gap) (command string, p codec.Period) {
	p = codec.Period{From: max(g.From.UnixMilli(), 0), To: g.Until.UnixMilli()}
	if g.Until.IsZero() {
		p.To = s.now.UnixMilli()
	}
	p = codec.NewLayout(s.m.Schema).RepairPeriod(p, s.now.UnixMilli())
	return fmt.Sprintf("lately repair --from %s --to %s --events NUMBER FILE...", formatMillis(p.From), formatMillis(p.To)), p
}
