package apijson_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

const payment = `{"id":"0b0e7c1e-58a2-4c7e-9f0a-3d1c5b7a9e21","time":"2027-01-05T10:00:00.250Z","type":"payment","outcome":"ok",` +
	`"amount":1299,"card_id":"c123456789012345","device_id":"d123456789012345","account_id":"a123456789012345"}`

var moment = time.Date(2027, 1, 5, 10, 0, 0, 250e6, time.UTC)

func TestDecodeEvent(t *testing.T) {
	line := []byte("\ufeff" + ` { "\u0069d" : 7, "time":1799143200250, "a":"x\ty\ud83d\ude00\uFFFD", "n":9007199254740993 ,
		"null":null, "empty":"", "yes":true, "cart":{"x":[1]}, "half":"\ud800", "latin":"` + "\xe9" + `"}` + "\r\n")
	got, err := apijson.DecodeEvent(line)
	clear(line)
	want := api.Event{ID: "7", Time: moment, Fields: []api.Field{
		api.String("a", "x\ty😀\ufffd"), {Name: "n", Value: api.NumberValue("9007199254740993")}, api.Bool("yes", true),
		{Name: "cart", Value: api.CompositeValue()}, {Name: "half", Value: api.MalformedValue()}, {Name: "latin", Value: api.MalformedValue()},
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestUnreadableEventsKeepTheirPlaces(t *testing.T) {
	request, err := new(apijson.Buffers).DecodeEvents([]byte(`{"events":[7, {"id":"a","time":1799143200250}, {"id":"b"}, {"id":[]},
		{"id":"c","time":1799143200250}, {"id":"d","time":1799143200250,"time":1799143200251}]}`))
	if err != nil || len(request.Events) != 2 {
		t.Fatalf("got %+v, %v", request, err)
	}
	var got []string
	for _, result := range request.Results([]api.Result{{ID: "a", Status: api.Saved}, {ID: "c", Status: api.Saved}}) {
		got = append(got, result.ID+":"+result.Status.String())
	}
	if want := "[:rejected a:saved b:rejected :rejected c:saved d:rejected]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestACallWithoutATimeoutGetsTwoSeconds(t *testing.T) {
	request, err := new(apijson.Buffers).DecodeEvents([]byte(`{"events":[{"id":"a","time":1799143200250}]}`))
	if err != nil || request.Timeout != 2*time.Second {
		t.Errorf("got %v, %v", request.Timeout, err)
	}
}

func TestDeepNestingGetsAShortRefusal(t *testing.T) {
	_, err := new(apijson.Buffers).DecodeEvents([]byte(`{"events":[{"a":` + strings.Repeat("[", 1<<20)))
	if err == nil || len(err.Message) > 100 || !strings.Contains(err.Message, "depth") {
		t.Errorf("got %.200v", err)
	}
}

func TestDecodeCheck(t *testing.T) {
	got, err := new(apijson.Buffers).DecodeCheck([]byte(`{"read":"secondary","partial":true,"timeout_ms":50,"event":null,"questions":[
		{"entity":"pair","key":["c1",7],"object":"o","window":"30d","last":null,"member":12},
		{"entity":"card","key":9007199254740993,"seen":"first","since":"2027-01-05T10:00:00.250Z","last":3}]}`), "")
	want := apijson.CheckRequest{Timeout: 50 * time.Millisecond, Check: api.Check{Read: api.ReadSecondary, Partial: true, Questions: []api.Question{
		{Entity: "pair", KeyParts: []string{"c1", "7"}, Object: "o", Window: 30 * api.Day, Member: api.NumberValue("12")},
		{Entity: "card", Key: "9007199254740993", Seen: api.SeenFirst, Since: moment, Last: 3},
	}}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestTimesAreWrittenAsTheLibraryWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var out apijson.Encoder
	for i := range 5000 {
		at := time.UnixMilli(moment.UnixMilli() + random.Int64N(4<<(i%40)) - 2<<(i%40))
		want := strings.Replace(at.UTC().Format("2006-01-02T15:04:05.000Z"), ".000Z", "Z", 1)
		out.Reset(nil)
		out.Answers(make([]api.Question, 1), api.CheckResult{Answers: []api.Answer{{From: at}}})
		if !bytes.Contains(out.Bytes(), []byte(`"from":"`+want+`"`)) {
			t.Fatalf("%s is written as %s", want, out.Bytes())
		}
	}
}

type repeatedItem api.Item

func (r repeatedItem) DecodeItems(_ []byte, n int, yield func(api.Item) bool) {
	for i := 0; i < n && yield(api.Item(r)); i++ {
	}
}

func TestLargeReplyIsSpilled(t *testing.T) {
	var sent bytes.Buffer
	var out apijson.Encoder
	out.Reset(&sent)
	item := repeatedItem{Time: moment, Fields: []api.Field{api.String("note", "\"\xff"+strings.Repeat("x", 1000))}}
	out.Answers(make([]api.Question, 1), api.CheckResult{Answers: []api.Answer{{Kind: api.AnswerItems, Items: api.NewItems(item, nil, 5000)}}})
	if held := cap(out.Bytes()); held > 128<<10 {
		t.Errorf("the encoder holds %d bytes", held)
	}
	var reply struct{ Answers []struct{ Items []any } }
	if err := json.Unmarshal(append(sent.Bytes(), out.Bytes()...), &reply); err != nil || len(reply.Answers[0].Items) != 5000 {
		t.Errorf("the parts don't join: %v", err)
	}
}

// FuzzDecode checks that only valid JSON is accepted, that no valid JSON is called malformed, and that the reply
// to anything is valid JSON.
func FuzzDecode(f *testing.F) {
	for _, body := range []string{
		`{"events":[` + payment + `,1]}`, `{"events":[]} x`, `{"events":[1,]}`, `{"events":[],}`, `{"events":[]}{}`, `{"events":[]}"`, payment,
		`{"job":"j","chunk":0,"only":["a.b"],"events":[]}`, `{"entity":"e","key":["a",1]}`, `{"objects":["a.b"],"since":1799143200250}`,
		`{"event":` + payment + `,"questions":[{"entity":"e","key":"k","object":"o","window":"1h"}]}`,
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		events, eventsErr := new(apijson.Buffers).DecodeEvents(body)
		_, checkErr := new(apijson.Buffers).DecodeCheck(body, "")
		_, importErr := new(apijson.Buffers).DecodeImport(body)
		_, eraseErr := apijson.DecodeErase(body)
		_, filledErr := apijson.DecodeFilled(body)
		_, eventErr := apijson.DecodeEvent(body)
		valid := json.Valid(bytes.TrimPrefix(body, []byte("\ufeff")))
		for _, err := range []*api.Error{eventsErr, checkErr, importErr, eraseErr, filledErr, eventErr} {
			if (err == nil && !valid) || (err != nil && valid && strings.HasPrefix(err.Message, "not valid JSON")) {
				t.Fatalf("valid JSON: %v, error: %v", valid, err)
			}
			var out apijson.Encoder
			out.Results(events.Results(make([]api.Result, len(events.Events))), err)
			if !json.Valid(out.Bytes()) {
				t.Fatalf("the reply is %s", out.Bytes())
			}
		}
	})
}

// FuzzFields checks the decoder's own reading of names, strings and numbers against encoding/json's.
func FuzzFields(f *testing.F) {
	for _, line := range []string{payment, `{"id":1,"time":1799143200250,"\u00e9":"0123456\"89","b":"é1234567","c":10.5,"d":-0,"e":1e3 }`} {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		event, err := apijson.DecodeEvent([]byte(line))
		if err != nil || !utf8.ValidString(line) || strings.Contains(strings.ToLower(line), `\ud`) { // encoding/json repairs those
			return
		}
		in := json.NewDecoder(strings.NewReader(strings.TrimPrefix(line, "\ufeff")))
		in.UseNumber()
		var want []api.Field
		for _, _ = in.Token(); in.More(); {
			name, _ := in.Token()
			var decoded any
			if err := in.Decode(&decoded); err != nil {
				t.Fatal(err)
			}
			value := api.CompositeValue()
			switch v := decoded.(type) {
			case nil:
				value = api.Value{}
			case string:
				value = api.StringValue(v)
			case json.Number:
				value = api.NumberValue(v.String())
			case bool:
				value = api.BoolValue(v)
			}
			if name != "id" && name != "time" && !value.IsAbsent() {
				want = append(want, api.Field{Name: name.(string), Value: value})
			}
		}
		if !slices.Equal(event.Fields, want) {
			t.Fatalf("got %v, want %v", event.Fields, want)
		}
	})
}

func BenchmarkDecode20Events(b *testing.B) {
	body := []byte(`{"events":[` + strings.Repeat(payment+",", 19) + payment + `]}`)
	b.ReportAllocs()
	b.SetBytes(int64(len(body)))
	var buffers apijson.Buffers
	for b.Loop() {
		if _, err := buffers.DecodeEvents(body); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkDecode20EventsIntoMaps is the same work done with the standard library, for comparison.
func BenchmarkDecode20EventsIntoMaps(b *testing.B) {
	body := []byte(`{"events":[` + strings.Repeat(payment+",", 19) + payment + `]}`)
	b.ReportAllocs()
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		var request struct{ Events []map[string]any }
		in := json.NewDecoder(bytes.NewReader(body))
		in.UseNumber()
		if err := in.Decode(&request); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDecode12Questions(b *testing.B) {
	const question = `{"entity":"card","key":"c123456789012345","object":"merchants","window":"24h"}`
	body := []byte(`{"questions":[` + strings.Repeat(question+",", 11) + question + `]}`)
	b.ReportAllocs()
	var buffers apijson.Buffers
	for b.Loop() {
		if _, err := buffers.DecodeCheck(body, ""); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkEncode12Answers(b *testing.B) {
	questions, answers := make([]api.Question, 12), make([]api.Answer, 12)
	for i := range answers {
		answers[i] = api.Answer{Value: 3, From: moment, Complete: true, Served: api.Served{Role: api.RolePrimary, Node: "n2", Shard: 17, Epoch: 3, Position: 9120}}
	}
	item := repeatedItem{Time: moment, Fields: []api.Field{api.String("type", "view"), api.String("outcome", "ok")}}
	answers[9].Kind, answers[9].Items = api.AnswerItems, api.NewItems(item, nil, 50)
	var out apijson.Encoder
	b.ReportAllocs()
	for b.Loop() {
		out.Reset(nil)
		out.Answers(questions, api.CheckResult{Answers: answers})
	}
}
