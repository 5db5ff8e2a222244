package e2e

import (
	"bytes"
	"fmt"
	"image/png"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
)

const weekdaySchema = `
fields: {user: string, note: string, weekday: {derive: "weekday(time)"}}
entities:
  user:
    key: user
    objects:
      days: {distinct: {of: weekday}, keep: 30d, bucket: 1d}
      notes: {sequence: {fields: [note], limit: 3}, keep: 1d}
checks: {pay: {usual_weekday: {ask: user.days, window: 2d, member: weekday}, latest_notes: {ask: user.notes}}}
`

func (b *browser) applySchema(cluster *dev.Cluster, yaml string) {
	_, err := cluster.Admin().ApplySchema(b.t.Context(), admin.SchemaRequest{YAML: yaml, AllowDrop: true})
	must(b.t, err)
}

func (b *browser) awaitTrue(script string) {
	b.t.Helper()
	eventually(b.t, script, 20*time.Second, func() bool { return b.eval("%s", script) == "true" })
}

func TestThePageOffersNoDerivedFieldAndKeepsNamesReadable(t *testing.T) {
	b, cluster := visit(t)
	b.applySchema(cluster, weekdaySchema)
	event := object{"id": "e", "time": time.Now().UnixMilli(), "user": "u", "note": strings.Repeat("x", 900)}
	must(t, post(t.Context(), cluster.Addrs()[0], "/v1/events", object{"events": []object{event}}, new(object)))
	b.await("#check-fields", "user")
	if offered := b.text("#check-fields"); strings.Contains(offered, "weekday") {
		t.Errorf("the page offers the fields %q", offered)
	}
	b.fill(`#check-fields [data-id*=user] input`, "u")
	b.click("#check button")
	b.await("#check-values", "1 item")
	b.click("#check-values summary")
	b.await("#check-values", "xxx")
	if lines := b.eval(`const r = new Range; r.selectNodeContents($('#check-values td')); new Set([...r.getClientRects()].map(box => box.bottom)).size`); lines != "1" {
		t.Errorf("beside a long item, a value's name takes %s lines", lines)
	}
}

func TestThePagesWindowFollowsALowerKeep(t *testing.T) {
	b, cluster := visit(t)
	b.applySchema(cluster, weekdaySchema)
	b.awaitTrue(`$('#window').value === '30d'`)
	b.fill("#keys input", "u")
	b.click("#ask button")
	b.await("#answer .value", "0")
	b.applySchema(cluster, strings.Replace(weekdaySchema, "30d", "2d", 1))
	b.awaitTrue(`$('#window').value === '2d'`)
	if answer := b.text("#answer"); answer != "" {
		t.Errorf("under the new window stands %q", answer)
	}
}

func TestAHotKeysAnswerComesIntoView(t *testing.T) {
	b, _ := visit(t)
	b.call("Emulation.setDeviceMetricsOverride", params{"width": 390, "height": 500, "deviceScaleFactor": 1, "mobile": false}, nil)
	b.await("#keys", "_id")
	b.eval(`void import($('script[type=module]').src.replace('page.js', 'ask.js')).then(box => box.askAbout('card', ['c1']))`)
	b.await("#answer", "Answered at")
	b.awaitTrue(`$('#answer .value').getBoundingClientRect().bottom <= innerHeight`)
}

// alterStatus runs a script on each status, on its way to the page.
func (b *browser) alterStatus(script string) {
	b.eval(`window.plainFetch ??= fetch; window.fetch = async (path, options) => {
		const reply = await plainFetch(path, options);
		if (!String(path).includes('status')) return reply;
		const status = await reply.json();
		%s;
		return Response.json(status);
	}; 0`, script)
}

// hueOf returns the hue, in degrees, that is drawn near an element's left edge.
func (b *browser) hueOf(selector string) float64 {
	var x, y int
	_, err := fmt.Sscan(b.eval(`const r = $(%q).getBoundingClientRect(); Math.round(r.x + scrollX + 8) + ' ' + Math.round(r.y + scrollY + r.height / 2)`, selector), &x, &y)
	must(b.t, err)
	red, green, blue, _ := valueOf(png.Decode(bytes.NewReader(b.screenshot()))).At(x, y).RGBA()
	return math.Atan2(math.Sqrt(3)*(float64(green)-float64(blue)), 2*float64(red)-float64(green)-float64(blue)) * 180 / math.Pi
}

// A node refuses new entities before its data alone has filled its budget.
func TestAMemoryBarWarnsOnceItsNodeIsShort(t *testing.T) {
	b, _ := visit(t)
	b.alterStatus(`status.nodes.forEach(n => n.memory_used = n.memory_budget / 2); status.nodes[0].memory_full = status.nodes[1].memory_short = true`)
	b.await("#nodes", "memory short")
	for row, want := range []float64{0, 45, 120} { // red, amber and green, since the most urgent node comes first
		if hue := b.hueOf(fmt.Sprintf("#nodes tr:nth-child(%d) meter", row+1)); math.Abs(hue-want) > 20 {
			t.Errorf("the bar of row %d has the hue %.0f, want %.0f", row, hue, want)
		}
	}
}

func TestASmallNodesMemoryBarWarnsBeforeItRefuses(t *testing.T) {
	b, _ := visit(t)
	b.alterStatus(`status.nodes.forEach(n => { n.memory_used = 45 << 20; n.memory_budget = 64 << 20; n.memory_refuses_from &&= 48 << 20 })`)
	b.await("#nodes", "of 64")
	if hue := b.hueOf("#nodes tr:nth-child(1) meter"); math.Abs(hue-45) > 20 {
		t.Errorf("the bar has the hue %.0f, want amber", hue)
	}
}
