package display

import (
	"fmt"
	"io"
	"iter"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/words"
)

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// Answer prints a bare value or a line for each item, for scripts to use.
func Answer(out, notes io.Writer, answer api.Answer) error {
	if !answer.Complete {
		fmt.Fprintln(notes, "incomplete:", answer.Reason)
	}
	if flags := servedFlags(&answer.Served); len(flags) > 0 {
		fmt.Fprintln(notes, "note:", strings.Join(flags, ", "))
	}
	if answer.Kind != api.AnswerItems {
		_, err := fmt.Fprintln(out, answerText(answer))
		return err
	}
	return printItems(out, "", answer.Items)
}

// Answers prints a table with a row for each question.
func Answers(out io.Writer, questions []api.Question, answers []api.Answer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for i, answer := range answers {
		q := questions[i]
		label := q.Object + "\tin " + api.FormatDuration(q.Window)
		if q.Seen != "" {
			label = string(q.Seen) + " seen\t"
		}
		if err := printRow(table, label, answer); err != nil {
			return err
		}
	}
	return table.Flush()
}

// valuesOf yields a named check's answers with their labels. The shadow values come last, and one that has failed shows as incomplete.
func valuesOf(result *api.CheckResult) iter.Seq2[string, api.Answer] {
	return func(yield func(string, api.Answer) bool) {
		for part, mark := result, ""; part != nil; part, mark = part.Shadow, " (shadow)" {
			for i, answer := range part.Answers {
				if answer.Err != nil {
					answer = api.Answer{Kind: api.AnswerNone, Reason: answer.Err.Error(), Served: api.Served{Role: api.RoleComputed}}
				}
				if !yield(part.Names[i]+mark, answer) {
					return
				}
			}
		}
	}
}

// NamedValues prints a table with a row for each value of a named check.
func NamedValues(out io.Writer, result *api.CheckResult) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for name, answer := range valuesOf(result) {
		if err := printRow(table, name, answer); err != nil {
			return err
		}
	}
	printFooter(table, result)
	return table.Flush()
}

// ExplainedValues is NamedValues with each value's window, the copy that answered and its time, and without items.
func ExplainedValues(out io.Writer, result *api.CheckResult) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tVALUE\tFROM\tUNTIL\tTOOK\tSERVED")
	for name, answer := range valuesOf(result) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t", name, answerText(answer), timeOrDash(answer.From), timeOrDash(answer.Until))
		switch {
		case answer.Served.Role == api.RoleComputed:
			fmt.Fprint(table, "-\t", strings.Join(append([]string{api.RoleComputed}, servedFlags(&answer.Served)...), ", "))
		case answer.Served.Node == "":
			fmt.Fprint(table, "-\tnot asked: the event has no usable key or member")
		default:
			fmt.Fprintf(table, "%.2f ms\t%s", answer.Took.Seconds()*1000, servedText(&answer.Served))
		}
		if !answer.Complete {
			fmt.Fprintf(table, "  (incomplete: %s)", answer.Reason)
		}
		fmt.Fprintln(table)
	}
	printFooter(table, result)
	return table.Flush()
}

func timeOrDash(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.UTC().Format(timeLayout)
}

func servedText(served *api.Served) string {
	text := fmt.Sprintf("%s %s, shard %d, epoch %d, position %d", served.Role, Printable(served.Node), served.Shard, served.Epoch, served.Position)
	return strings.Join(append([]string{text}, servedFlags(served)...), ", ")
}

// servedFlags says why even a complete answer may lack events.
func servedFlags(served *api.Served) (flags []string) {
	if served.Staleness > 0 {
		flags = append(flags, fmt.Sprintf("%v stale", served.Staleness))
	}
	if served.StreamLag > 0 {
		flags = append(flags, fmt.Sprintf("stream %v behind", served.StreamLag))
	}
	if served.RefusingWrites {
		flags = append(flags, "refusing writes")
	}
	if served.MayMissConcurrent {
		flags = append(flags, "may miss concurrent attempts")
	}
	return flags
}

func printFooter(table io.Writer, result *api.CheckResult) {
	fmt.Fprintf(table, "\nby schema version %d, at %s", result.SchemaVersion, result.At.Format(timeLayout))
	if result.Result != nil {
		fmt.Fprintf(table, "; %v %s", result.Result.Status, Printable(result.Result.ID))
		if long := result.Result.TooLong; len(long) > 0 {
			fmt.Fprintf(table, "; too long: %s", strings.Join(long, ", "))
		}
		if omitted := result.Result.NotSavedFor; len(omitted) > 0 {
			fmt.Fprintf(table, "; not saved for %s", strings.Join(omitted, ", "))
		}
	}
	fmt.Fprintln(table)
}

func printRow(table io.Writer, label string, answer api.Answer) error {
	fmt.Fprintf(table, "%s\t%s", label, answerText(answer))
	if !answer.Complete {
		fmt.Fprintf(table, "  (incomplete: %s)", answer.Reason)
	}
	if flags := servedFlags(&answer.Served); len(flags) > 0 {
		fmt.Fprintf(table, "  (%s)", strings.Join(flags, ", "))
	}
	fmt.Fprintln(table)
	return printItems(table, "  ", answer.Items)
}

func answerText(answer api.Answer) string {
	switch answer.Kind {
	case api.AnswerItems:
		return words.Count(answer.Items.Len(), api.ItemNoun(answer.Items))
	case api.AnswerTime:
		return answer.Time.UTC().Format(timeLayout)
	case api.AnswerNone:
		return "none"
	default:
		return Printable(answer.Scalar().String())
	}
}

func printItems(out io.Writer, indent string, items api.Items) error {
	for item := range items.All() {
		line := indent + item.Time.UTC().Format(timeLayout)
		for _, field := range item.Fields {
			line += "  " + field.Name + "=" + Printable(field.Value.String())
		}
		if _, err := fmt.Fprintln(out, line); err != nil {
			return err
		}
	}
	return nil
}

// UndeclaredField points out a field of an event that the schema doesn't declare.
func UndeclaredField(notes io.Writer, field string) {
	fmt.Fprintf(notes, "note: the schema has no field %s, so it is ignored\n", api.Quote(field))
}
