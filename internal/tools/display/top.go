package display

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Top shows the cluster's rates until the context ends. With once, or if out is no terminal, it prints one frame.
func Top(ctx context.Context, out io.Writer, cluster *admin.Client, once bool) error {
	status, err := fetchStatus(ctx, cluster)
	if err != nil {
		return err
	}
	if once || !IsTerminal(out) {
		_, err := fmt.Fprint(out, drawTop(status, len(status.Nodes)))
		return err
	}
	watchTop(ctx, out.(*os.File), cluster, status)
	return nil
}

// Terminal control sequences. Long lines are cut off, not wrapped, so that a frame's height is its number of lines.
const (
	enterScreen = "\x1b[?1049h\x1b[?25l\x1b[?7l"
	leaveScreen = "\x1b[?7h\x1b[?25h\x1b[?1049l"
	toTopLeft   = "\x1b[H"
	clearLine   = "\x1b[K"
	clearBelow  = "\x1b[J"
)

func watchTop(ctx context.Context, terminal *os.File, cluster *admin.Client, status *admin.Status) {
	fmt.Fprint(terminal, enterScreen)
	defer fmt.Fprint(terminal, leaveScreen)
	warning := ""
	for {
		_, height, _ := term.GetSize(int(terminal.Fd())) // 0 if it has no size
		height = max(cmp.Or(height, 24)-1, 1)
		otherLines := strings.Count(warning+drawTop(status, 0), "\n")
		lines := strings.Split(warning+drawTop(status, max(height-otherLines, 3)), "\n")
		fmt.Fprint(terminal, toTopLeft, strings.Join(lines[:min(len(lines), height)], clearLine+"\n"), clearBelow)

		if !retry.Sleep(ctx, 2*time.Second) {
			return
		}
		if next, err := fetchStatus(ctx, cluster.At(answeringAddrs(status)...)); err != nil {
			warning = fmt.Sprintf("NO STATUS, so these figures are old: %v\n", err)
		} else {
			status, warning = next, ""
		}
	}
}

func fetchStatus(ctx context.Context, cluster *admin.Client) (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return cluster.Status(ctx)
}

// answeringAddrs lists the nodes to ask next, so that the view outlives the one that it began with.
func answeringAddrs(status *admin.Status) []string {
	var addrs []string
	for _, n := range status.Nodes {
		if n.Name == status.SeenFrom {
			addrs = slices.Insert(addrs, 0, n.Addr)
		} else if n.Up && len(addrs) < 4 {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// drawTop returns one frame, with at most so many nodes.
func drawTop(status *admin.Status, mostNodes int) string {
	var frame strings.Builder
	var total admin.Vitals
	for _, n := range status.Nodes {
		total.ReadsPerSecond += n.ReadsPerSecond
		total.UpdatesPerSecond += n.UpdatesPerSecond
		total.ReadP99Ms, total.WriteP99Ms = max(total.ReadP99Ms, n.ReadP99Ms), max(total.WriteP99Ms, n.WriteP99Ms)
		total.Hottest = append(total.Hottest, n.Hottest...)
	}
	fmt.Fprintf(&frame, "%s  %s\n", status.Time.Local().Format(time.TimeOnly), status.Summary)
	fmt.Fprintf(&frame, "%s reads/s, %s updates/s; worst node's p99: read %s, write %s\n",
		formatRate(total.ReadsPerSecond), formatRate(total.UpdatesPerSecond), formatLatency(total.ReadP99Ms), formatLatency(total.WriteP99Ms))
	for _, note := range status.Notes[:min(len(status.Notes), 5)] {
		fmt.Fprintln(&frame, "-", note)
	}

	table := tabwriter.NewWriter(&frame, 0, 0, 2, ' ', 0)
	drawTopNodes(table, status.Nodes, mostNodes)
	drawHottest(table, total.Hottest)
	_ = table.Flush() // into memory
	return frame.String()
}

// drawTopNodes lists nodes by zone. If they don't all fit, it keeps those in trouble, and then the busiest.
func drawTopNodes(table io.Writer, nodes []admin.NodeStatus, most int) {
	nodes = slices.Clone(nodes)
	urgency := func(n admin.NodeStatus) int {
		if n.Up && n.Ready {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(a, b admin.NodeStatus) int {
		return cmp.Or(urgency(b)-urgency(a), cmp.Compare(b.ReadsPerSecond+b.UpdatesPerSecond, a.ReadsPerSecond+a.UpdatesPerSecond))
	})
	shown := nodes[:min(len(nodes), most)]
	slices.SortFunc(shown, func(a, b admin.NodeStatus) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.ID, b.ID)) })

	fmt.Fprintln(table, "\nZONE\tNODE\tSTATE\tPRIMARIES\tREADS/S\tUPDATES/S\tREAD P99\tWRITE P99\tMEMORY")
	for _, n := range shown {
		figures := "-\t-\t-\t-\t-\t-"
		if n.Up {
			figures = fmt.Sprintf("%d of %d\t%s\t%s\t%s\t%s\t%s", n.Primaries, n.Copies, formatRate(n.ReadsPerSecond),
				formatRate(n.UpdatesPerSecond), formatLatency(n.ReadP99Ms), formatLatency(n.WriteP99Ms), humanize.IBytes(uint64(n.MemoryUsed)))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", cmp.Or(n.Zone, "-"), n.Name, nodeState(n), figures)
	}
	if len(shown) < len(nodes) {
		fmt.Fprintf(table, "and %d more\n", len(nodes)-len(shown))
	}
}

func drawHottest(table io.Writer, hottest []admin.HotEntity) {
	if len(hottest) == 0 {
		return
	}
	slices.SortStableFunc(hottest, func(a, b admin.HotEntity) int { return cmp.Compare(b.UpdatesPerSecond, a.UpdatesPerSecond) })
	fmt.Fprintln(table, "\nHOTTEST\tUPDATES/S\tSHARD\tKEY")
	for _, e := range hottest[:min(len(hottest), 8)] {
		rate := formatRate(e.UpdatesPerSecond)
		if e.PushedBack {
			rate += ", pushed back"
		}
		parts := make([]string, len(e.Key))
		for i, part := range e.Key {
			parts[i] = shorten(Printable(part))
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", e.Entity, rate, e.Shard, strings.Join(parts, " "))
	}
}

// shorten keeps a key of a thousand bytes from filling the screen.
func shorten(key string) string {
	const maxRunes = 80
	if runes := []rune(key); len(runes) > maxRunes {
		return string(runes[:maxRunes]) + "…"
	}
	return key
}

func formatRate(perSecond float64) string { return humanize.Comma(int64(perSecond + 0.5)) }

func formatLatency(ms float64) string {
	switch {
	case ms == 0:
		return "-"
	case ms >= 10:
		return fmt.Sprintf("%.0f ms", ms)
	}
	return fmt.Sprintf("%.2g ms", ms)
}
