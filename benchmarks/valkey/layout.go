package main

import (
	"encoding/binary"
	"hash/fnv"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/proof/workload"
)

// Each object of each entity is one sorted set, scored by time. An entity's sets
// are on one primary, as a hash tag would put them.
//
//	counter       member: 10 bytes of event ID     ZADD NX counts and deduplicates; ZCOUNT
//	distinct set  member: the value                ZADD GT; ZCOUNT or ZSCORE
//	sequence      member: the ID, then the fields  ZADD NX, ZREMRANGEBYRANK; ZRANGE
//	sum           member: the running total at the end of each bucket; see addToSum
const (
	idBytes = 10
	// trimOneIn writes drops the set's expired members. Keys get no TTL, which
	// would double the commands, so an idle entity is never freed.
	trimOneIn = 16
	// cutOneIn writes cuts a sequence back to its limit.
	cutOneIn = 4
	idMemory = 10 * time.Minute
)

// addToSum adds ARGV[4] to the bucket ARGV[3] and to all later ones, unless the
// ID ARGV[2] has been seen. A window's sum is then the difference of two members,
// however many buckets it spans. Amounts must be positive, so that totals differ.
const addToSum = `
if ARGV[2] ~= '' and server.call('ZADD', KEYS[2], 'NX', ARGV[1], ARGV[2]) == 0 then return 0 end
local start, amount = tonumber(ARGV[3]), tonumber(ARGV[4])
if amount == 0 then return 0 end
local later = server.call('ZRANGE', KEYS[1], start, '+inf', 'BYSCORE', 'WITHSCORES')
for i = #later - 1, 1, -2 do
  server.call('ZREM', KEYS[1], later[i])
  server.call('ZADD', KEYS[1], later[i + 1], string.format('%d', later[i] + amount))
end
if #later == 0 or tonumber(later[2]) ~= start then
  local earlier = server.call('ZRANGE', KEYS[1], '(' .. ARGV[3], '-inf', 'BYSCORE', 'REV', 'LIMIT', 0, 1)
  server.call('ZADD', KEYS[1], ARGV[3], string.format('%d', (earlier[1] or 0) + amount))
  local expired = server.call('ZCOUNT', KEYS[1], '-inf', ARGV[5])
  if expired > 1 then server.call('ZREMRANGEBYRANK', KEYS[1], 0, expired - 2) end
end
return 1`

// layout turns events and questions into commands. It is not safe for concurrent use.
type layout struct {
	workload    *workload.Workload
	sumScript   string // addToSum's hash
	key, member []byte
}

// setKey makes l.key the name of an object of e's entity, and returns the primary that holds it.
func (l *layout) setKey(object int, e *workload.Event, primaries int) int {
	field := l.workload.Objects[object].Key
	l.key = append(l.workload.Fields[field].AppendText(l.key[:0], e.Values[field]), byte('a'+object))
	return int(workload.Mix(e.Values[field]) % uint64(primaries))
}

// write adds e's commands to the primaries' pipelines. What has expired isn't sent.
func (l *layout) write(pipelines []commands, e *workload.Event, now time.Time, history bool) {
	for i := range l.workload.Objects {
		o := &l.workload.Objects[i]
		expired := now.Add(-o.Keep - o.Bucket - time.Second).UnixMilli()
		if !o.Takes(e) || e.Time <= expired {
			continue
		}
		c := &pipelines[l.setKey(i, e, len(pipelines))]
		l.member = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.member[:0], e.ID[0]), e.ID[1])[:idBytes]
		switch o.Kind {
		case workload.Count:
			c.start("ZADD", 4).raw(l.key).text("NX").number(e.Time).raw(l.member)
		case workload.Distinct:
			c.start("ZADD", 4).raw(l.key).text("GT").number(e.Time).raw(l.value(o.Input, e))
		case workload.Sequence:
			c.start("ZADD", 4).raw(l.key).text("NX").number(e.Time).raw(l.appendItem(l.member, o, e))
			if history || e.ID[1]%cutOneIn == 0 {
				c.start("ZREMRANGEBYRANK", 3).raw(l.key).number(0).number(int64(-o.Limit - 1))
			}
			continue
		case workload.Sum:
			if history {
				l.member = l.member[:0]
			}
			c.start("EVALSHA", 9).text(l.sumScript).number(2).raw(l.key)
			l.key, expired = append(l.key, 'i'), now.Add(-idMemory).UnixMilli()
			c.raw(l.key).number(now.UnixMilli()).raw(l.member).number(roundDown(e.Time, o.Bucket)).
				number(int64(e.Values[o.Input])).number(now.Add(-o.Keep - 2*o.Bucket).UnixMilli())
		}
		if !history && e.ID[1]%trimOneIn == 0 {
			c.start("ZREMRANGEBYSCORE", 3).raw(l.key).text("-inf").number(expired)
		}
	}
}

// value returns a set's member: a 64-bit hash, which is shorter than most values.
func (l *layout) value(field int, e *workload.Event) []byte {
	hash := fnv.New64a()
	_, _ = hash.Write(l.workload.Fields[field].AppendText(l.member[:0], e.Values[field])) // never fails
	l.member = hash.Sum(l.member[:0])
	return l.member
}

// appendItem packs the fields. The time is packed too, since WITHSCORES would double a reply's strings.
func (l *layout) appendItem(dst []byte, o *workload.Object, e *workload.Event) []byte {
	present := e.Carries & o.Items
	dst = append(binary.AppendUvarint(dst, uint64(e.Time)), byte(present))
	for field, value := range e.Values {
		if present.Has(field) {
			dst = binary.AppendUvarint(dst, value)
		}
	}
	return dst
}

func readItem(member []byte) oracle.Item {
	at, size := binary.Uvarint(member[idBytes:])
	present, rest := workload.FieldSet(member[idBytes+size]), member[idBytes+size+1:]
	var e workload.Event
	for field := range e.Values {
		if present.Has(field) {
			value, size := binary.Uvarint(rest)
			e.Set(field, value)
			rest = rest[size:]
		}
	}
	return oracle.Item{Time: int64(at), Digest: e.Digest(workload.AllFields)}
}

func roundDown(ms int64, bucket time.Duration) int64 { return ms - ms%max(bucket.Milliseconds(), 1) }

func windowStart(o *workload.Object, q workload.Question, now time.Time) int64 {
	if o.Kind == workload.Sequence {
		return now.Add(-o.Keep).UnixMilli()
	}
	return roundDown(now.Add(-q.Window).UnixMilli(), o.Bucket)
}

// ask adds a question's commands, and returns the primary that they are for.
func (l *layout) ask(pipelines []commands, q workload.Question, e *workload.Event, now time.Time) int {
	o, primary := &l.workload.Objects[q.Object], l.setKey(q.Object, e, len(pipelines))
	c, from := &pipelines[primary], windowStart(o, q, now)
	switch {
	case o.Kind == workload.Sequence:
		c.start("ZRANGE", 4).raw(l.key).number(0).number(int64(o.Limit - 1)).text("REV")
	case o.Kind == workload.Sum:
		c.start("ZRANGE", 8).raw(l.key).number(from - 1).text("-inf").text("BYSCORE").text("REV").text("LIMIT").number(0).number(1)
		c.start("ZRANGE", 3).raw(l.key).number(-1).number(-1)
	case q.Member:
		c.start("ZSCORE", 2).raw(l.key).raw(l.value(o.Input, e))
	default:
		c.start("ZCOUNT", 3).raw(l.key).number(from).text("+inf")
	}
	return primary
}

// answer reads the replies to what ask sent. Items are decoded only if they are wanted.
func answer(r *replies, o *workload.Object, q workload.Question, now time.Time, wantItems bool) oracle.Answer {
	a := oracle.Answer{From: windowStart(o, q, now)}
	total := func() (n int64) {
		if r.integer() > 0 {
			n, _ = strconv.ParseInt(string(r.bulk()), 10, 64) // garbage gives 0, which the model judges
		}
		return n
	}
	switch {
	case o.Kind == workload.Sequence:
		for range r.integer() {
			if member := r.bulk(); wantItems && member != nil {
				a.Items = append(a.Items, readItem(member))
			}
		}
	case o.Kind == workload.Sum:
		before := total()
		a.Value = total() - before
	case q.Member:
		if seen, err := strconv.ParseFloat(string(r.bulk()), 64); err == nil && int64(seen) >= a.From {
			a.Value = 1
		}
	default:
		a.Value = r.integer()
	}
	return a
}
