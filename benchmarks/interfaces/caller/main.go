// Command caller is the caller of benchmarks/interfaces for the Go client and for plain HTTP. It is one file that uses only the public
// client, so that it builds in any checkout.
//
//	caller go|http HOST:PORT FIELDS
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/latelydb/lately"
)

const batch = 500

func main() {
	connect := throughClient
	if os.Args[1] == "http" {
		connect = throughHTTP
	}
	check, record := connect(os.Args[2], strings.TrimSpace(os.Args[3]))
	checkWait, checkCPU := measure(check)
	recordWait, recordCPU := measure(record)
	fmt.Printf(`{"check_p50_ms": %f, "check_cpu_us": %f, "record_p50_ms": %f, "event_cpu_us": %f}`+"\n",
		checkWait*1e3, checkCPU*1e6, recordWait*1e3, recordCPU*1e6/batch)
}

func throughClient(addr, fields string) (check, record func()) {
	ctx := context.Background()
	client, err := lately.Dial(ctx, lately.Config{Addrs: []string{addr}, Timeout: 30 * time.Second})
	must(err)
	var values map[string]any
	must(json.Unmarshal([]byte(fields), &values))
	var event lately.Event
	for name, value := range values {
		switch value := value.(type) {
		case string:
			event.Fields = append(event.Fields, lately.String(name, value))
		case bool:
			event.Fields = append(event.Fields, lately.Bool(name, value))
		case float64:
			field := lately.Float(name, value)
			if value == float64(int64(value)) {
				field = lately.Int(name, int64(value))
			}
			event.Fields = append(event.Fields, field)
		}
	}
	check = func() {
		_, err := client.Check(ctx, lately.Check{Name: "risk", Event: &event, Save: lately.SaveNo})
		must(err)
	}
	record = func() {
		events := make([]lately.Event, batch)
		for i := range events {
			events[i] = lately.Event{ID: rand.Text(), Time: time.Now(), Fields: event.Fields}
		}
		_, err := client.Record(ctx, events...)
		must(err)
	}
	return check, record
}

// throughHTTP reads replies without parsing them.
func throughHTTP(addr, fields string) (check, record func()) {
	post := func(path string, body []byte) {
		reply, err := http.Post("http://"+addr+path, "application/json", bytes.NewReader(body))
		must(err)
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			log.Fatal("the gateway answered ", reply.Status)
		}
		_, err = io.Copy(io.Discard, reply.Body)
		must(err)
	}
	check = func() { post("/v1/checks/risk", fmt.Appendf(nil, `{"save": "no", "event": %s}`, fields)) }
	record = func() {
		events := make([]string, batch)
		for i := range events {
			events[i] = fmt.Sprintf(`{"id": %q, "time": %d, %s`, rand.Text(), time.Now().UnixMilli(), fields[1:])
		}
		post("/v1/events", fmt.Appendf(nil, `{"events": [%s]}`, strings.Join(events, ",")))
	}
	return check, record
}

// measure repeats a call for a second, and returns its median wait and its mean CPU time, in seconds.
func measure(call func()) (wait, cpu float64) {
	call()
	var waits []float64
	before := cpuSeconds()
	for start := time.Now(); time.Since(start) < time.Second; {
		began := time.Now()
		call()
		waits = append(waits, time.Since(began).Seconds())
	}
	cpu = (cpuSeconds() - before) / float64(len(waits))
	slices.Sort(waits)
	return waits[len(waits)/2], cpu
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
