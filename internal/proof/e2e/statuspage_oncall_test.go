package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func (b *browser) resize(width, height int) {
	b.call("Emulation.setDeviceMetricsOverride", params{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false}, nil)
}

func (b *browser) press(key string, code int) {
	for _, action := range []string{"rawKeyDown", "keyUp"} {
		b.call("Input.dispatchKeyEvent", params{"type": action, "key": key, "windowsVirtualKeyCode": code}, nil)
	}
}

func TestAHotDeviceIsFoundBehindBusierMerchantsAndExplained(t *testing.T) {
	b, cluster := visit(t)
	for i := range 7 {
		event := object{"id": fmt.Sprint(i), "time": time.Now().UnixMilli(), "type": "card_added", "device_id": "d1", "card_id": fmt.Sprint("c", i)}
		must(t, post(t.Context(), cluster.Addrs()[0], "/v1/events", object{"events": []object{event}}, new(object)))
	}
	b.alterStatus(`status.nodes.forEach(n => n.hottest = []);
		status.nodes[0].hottest = [...Array(12).keys()].map(i => ({entity: 'merchant', key: ['m' + i], shard: i, updates_per_s: 120}));
		status.nodes[1].hottest = [{entity: 'device', key: ['d1'], shard: 0, updates_per_s: 100}]`)
	b.await("#hot-more", "Show 13")
	if list := b.text("#hottest"); strings.Contains(list, "d1") {
		t.Errorf("the short list is %q", list)
	}
	b.click("#hot-more")
	b.await("#hottest", "d1")

	const row = "#hottest tr:last-child button"
	b.resize(1280, 600)
	b.mouse("mouseMoved", row)
	before := b.eval(`$(%q).getBoundingClientRect().top`, row)
	b.mouse("mousePressed", row)
	b.mouse("mouseReleased", row)
	for _, want := range []string{"failed_logins\t30m\t\n0", "activity\t5m\t\n7", "cards\t1d\t\n7"} {
		b.await("#answer", want)
	}
	awaitFreshAnswer(b)
	if after := b.eval(`$(%q).getBoundingClientRect().top`, row); after != before {
		t.Errorf("the click has moved its row from %s to %s", before, after)
	}
	b.keep("device.png")

	b.fill("#hot-type", "device")
	if list := b.text("#hottest"); strings.Contains(list, "merchant") || !strings.Contains(list, "d1") {
		t.Errorf("the list of devices is %q", list)
	}
}

func TestAPhoneShowsEveryNodeWithItsZone(t *testing.T) {
	b, _ := visit(t)
	b.resize(390, 800)
	b.alterStatus(`status.nodes = [...Array(12).keys()].map(i => ({...status.nodes[0], name: 'n' + i, zone: 'zone-' + i % 3, up: i % 3 > 0}))`)
	b.await("#nodes", "n11")
	b.eval(`void import('./ask.js').then(box => box.askAbout('card', ['c1']))`)
	b.await("#answer", "Answered at")
	b.keep("twelve.png")
	if first := b.text("#nodes tr"); !strings.Contains(first, "zone-0") || !strings.Contains(first, "silent") {
		t.Errorf("the first node is %q", first)
	}
	if cut := b.eval(`const list = $('#nodes').closest('.scroll'); list.scrollHeight > list.clientHeight`); cut != "false" {
		t.Error("some nodes are out of sight")
	}
	b.await("#node-count", "8 of 12 up")
}

func TestTheKeyboardReachesAShardsDetails(t *testing.T) {
	b, _ := visit(t)
	b.press("Tab", 9)
	b.await("#shard-detail", "Shard 0 is healthy")
	b.press("ArrowRight", 39)
	b.await("#shard-detail", "Shard 1 is healthy")
	b.press("End", 35)
	b.await("#shard-detail", "The catalog is healthy")
}

func TestThePageExplainsAShortListAndRefusesAMistypedTime(t *testing.T) {
	b, cluster := visit(t)
	b.applySchema(cluster, `
fields: {user: string, shop: string}
entities: {user: {key: user, objects: {shops: {distinct: {of: shop, list: 3}, keep: 1h, bucket: 1m}}}}
checks: {pay: {shops: {ask: user.shops, window: 1h}, at: {expr: "hour(event.time)"}}}`)
	b.await("#check-fields", "time")
	for i := range 6 {
		event := object{"id": fmt.Sprint(i), "time": time.Now().UnixMilli(), "user": "u", "shop": fmt.Sprint("s", i)}
		must(t, post(t.Context(), cluster.Addrs()[0], "/v1/events", object{"events": []object{event}}, new(object)))
	}
	b.fill("#keys input", "u")
	b.click("#ask button")
	b.await("#answer", "The newest 3 of 6 members")

	b.fill(`#check-fields [data-id*=user] input`, "u")
	const refusal = "is neither RFC 3339"
	for typed, want := range map[string]string{
		"banana": refusal, "2027-02-30T10:00:00Z": refusal, "2027-01-05T10:00:00": refusal, "1799143200": refusal,
		"2027-01-05T11:00:00+01:00": "at\t10", "2027-01-05 10:00:00.5z": "at\t10", "2027-01-05 12:00:00+02": "at\t10", "1799143200000": "at\t10",
	} {
		b.fill(`#check-fields [data-id*=time] input`, typed)
		b.click("#check button")
		b.await("#check-values", want)
	}
}

func TestThePagesOfBothRegionsTellOfAPromotion(t *testing.T) {
	r := startLeasedRegions(t, 1)
	b := startBrowser(t)
	west := r.addStandby()
	show := func(c *cluster) { b.call("Page.navigate", params{"url": "http://" + c.Addrs()[0]}, nil) }
	show(west)
	b.await("#notes", "the slowest shard is now")
	b.await("#figures", "Standby lag")
	b.keep("stopped-standby.png")

	show(r.cluster)
	promotion := r.promoteUnseen(west, routes{standbys: true})
	b.await("#verdict.bad", "its standby is replacing it")
	b.await("#legend", "3 waiting")
	if notes := b.text("#notes"); strings.Contains(notes, "lately release") || !strings.Contains(notes, "send all callers to the promoted cluster") {
		t.Errorf("the replaced region's notes are %q", notes)
	}
	b.keep("replaced.png")

	eventually(t, "the promotion", stepTimeout, func() bool { return strings.Contains(promotion.Log(), "Now, in this order") })
	show(west)
	b.await("#notes", "lately vouch")
	b.await("#verdict.warn", "Some answers may lack events.")
	b.await("#gaps", "lately repair --from")
	askOnPage(b, "c", "spend", "")
	b.await("#answer", "Incomplete: the cluster was restored or promoted")
	b.keep("promoted.png")
}
