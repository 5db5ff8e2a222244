package workload

import (
	_ "embed"
	"math/rand/v2"
	"strings"
	"time"
)

// Two schemas unlike Tallowmere's, to show what speed is owed to that one alone.
var (
	//go:embed api.yaml
	apiSchema []byte
	//go:embed game.yaml
	gameSchema []byte
)

// APIGateway returns the requests to a public API, made with the given number of tokens.
func APIGateway(tokens, space uint64) *Workload {
	const token, address, route, status, bytes, cached, seconds = 0, 1, 2, 3, 4, 5, 6
	const routes = 5000
	keys, tokenRank, routeRank := keyspace(space), newZipf(tokens, 1.1), newZipf(routes, 1)
	addresses := tokens * 4
	followed := sampleOf(tokens, 1000)
	return &Workload{
		Name: "api", Schema: apiSchema, Accounts: tokens, HistorySpan: time.Hour,
		EventsPerCheck: 20.0 / 3, LateShare: 0.001, ResentShare: 0.01,
		Fields: []Field{
			token:   {Name: "token", Prefix: strings.Repeat("token-", 9)},
			address: {Name: "address", Prefix: "2001:db8:85a3:8d3:"},
			route:   {Name: "route", Prefix: "/v2/accounts/statements/"},
			status:  {Name: "status", Type: Int},
			bytes:   {Name: "bytes", Type: Int},
			cached:  {Name: "cached", Type: Bool},
			seconds: {Name: "seconds", Type: Float},
		},
		Objects: []Object{
			{Entity: "token", Name: "requests", Key: token, Kind: Count, Keep: time.Minute, Bucket: 100 * time.Millisecond},
			{Entity: "token", Name: "bytes_out", Key: token, Kind: Sum, Input: bytes, Keep: time.Hour, Bucket: 10 * time.Second,
				Where: func(e *Event) bool { return e.Values[cached] == 0 }},
			{Entity: "token", Name: "errors", Key: token, Kind: Count, Keep: 10 * time.Minute, Bucket: time.Second,
				Where: func(e *Event) bool { return e.Values[status] != 200 }},
			{Entity: "token", Name: "addresses", Key: token, Kind: Distinct, Input: address, Keep: time.Hour, Bucket: 10 * time.Second},
			{Entity: "address", Name: "requests", Key: address, Kind: Count, Keep: 10 * time.Minute, Bucket: time.Second},
			{Entity: "address", Name: "routes", Key: address, Kind: Distinct, Input: route, Keep: 5 * time.Minute, Bucket: 5 * time.Second},
			{Entity: "address", Name: "recent", Key: address, Kind: Sequence, Items: Fields(route, status, cached, seconds), Limit: 10, Keep: time.Hour},
		},
		Questions: []Question{
			{Object: 0, Window: time.Second}, {Object: 0, Window: time.Minute}, {Object: 1, Window: time.Hour},
			{Object: 2, Window: 10 * time.Minute}, {Object: 3, Window: time.Hour}, {Object: 3, Window: time.Hour, Member: true},
			{Object: 4, Window: 10 * time.Second}, {Object: 4, Window: 10 * time.Minute}, {Object: 5, Window: 5 * time.Minute}, {Object: 6},
		},
		Draw: func(r *rand.Rand, e *Event) {
			rank := tokenRank.draw(r)
			e.setKey(token, keys.key(token, rank), followed.has(rank))
			from := rank*4 + r.Uint64N(4)
			if r.Uint64N(10) == 0 {
				from = r.Uint64N(addresses)
			}
			e.setKey(address, keys.key(address, from), followed.has(from/4))
			e.Set(route, Mix(routeRank.draw(r)))
			e.Set(status, 200)
			if r.Uint64N(20) == 0 {
				e.Set(status, [...]uint64{401, 429, 500}[r.IntN(3)])
			}
			e.Set(bytes, uint64(r.ExpFloat64()*20_000))
			e.Set(cached, r.Uint64N(2))
			e.Set(seconds, r.Uint64N(40))
			e.Checked = r.Uint64N(20) < 3
		},
	}
}

// Game returns the matches and trades of the given number of players.
func Game(players, space uint64) *Workload {
	const player, opponent, arena, action, gold, rating, ranked = 0, 1, 2, 3, 4, 5, 6
	const win, trade = 0, 2
	arenas := max(players/100, 1)
	playerRank := newZipf(players, 0.3)
	followedPlayers, followedArenas := sampleOf(players, 2000), sampleOf(arenas, 20)
	// Keys are small consecutive numbers, which a weak hash would show up.
	first := space % (1 << 30) * players
	return &Workload{
		Name: "game", Schema: gameSchema, Accounts: players, HistorySpan: 60 * day,
		EventsPerCheck: 20.0 / 3, LateShare: 0.2, ResentShare: 0.01,
		Fields: []Field{
			player:   {Name: "player", Type: Int},
			opponent: {Name: "opponent", Type: Int},
			arena:    {Name: "arena", Type: Int},
			action:   {Name: "action", Type: Enum, Names: []string{"win", "loss", "trade", "chat"}},
			gold:     {Name: "gold", Type: Int},
			rating:   {Name: "rating", Type: Float},
			ranked:   {Name: "ranked", Type: Bool},
		},
		Objects: []Object{
			{Entity: "player", Name: "matches", Key: player, Kind: Count, Keep: 90 * day, Bucket: time.Hour,
				Where: func(e *Event) bool { return e.Values[action] < trade }},
			{Entity: "player", Name: "gold", Key: player, Kind: Sum, Input: gold, Keep: 365 * day, Bucket: day,
				Where: func(e *Event) bool { return e.Values[action] == trade }},
			{Entity: "player", Name: "opponents", Key: player, Kind: Distinct, Input: opponent, Keep: 30 * day, Bucket: time.Hour,
				Where: func(e *Event) bool { return e.Values[ranked] != 0 }},
			{Entity: "player", Name: "moves", Key: player, Kind: Sequence, Items: Fields(action, opponent, gold, rating, ranked), Limit: 100, Keep: 90 * day},
			{Entity: "arena", Name: "players", Key: arena, Kind: Distinct, Input: player, Keep: 7 * day, Bucket: 10 * time.Minute},
			{Entity: "arena", Name: "wins", Key: arena, Kind: Count, Keep: 7 * day, Bucket: time.Minute,
				Where: func(e *Event) bool { return e.Values[action] == win }},
		},
		Questions: []Question{
			{Object: 0, Window: day}, {Object: 0, Window: 90 * day}, {Object: 1, Window: 7 * day}, {Object: 1, Window: 365 * day},
			{Object: 2, Window: 30 * day}, {Object: 2, Window: 30 * day, Member: true}, {Object: 3},
			{Object: 4, Window: time.Hour}, {Object: 4, Window: 7 * day}, {Object: 5, Window: 7 * day},
		},
		Draw: func(r *rand.Rand, e *Event) {
			rank, place := playerRank.draw(r), r.Uint64N(arenas)
			e.setKey(player, first+rank, followedPlayers.has(rank))
			e.setKey(arena, first+place, followedArenas.has(place))
			e.Set(opponent, first+r.Uint64N(players))
			e.Set(action, r.Uint64N(4))
			if e.Values[action] == trade {
				e.Set(gold, uint64(r.ExpFloat64()*1e6))
			} else if e.Values[action] < trade {
				e.Set(rating, 4000+r.Uint64N(8000))
				e.Set(ranked, r.Uint64N(2))
			}
			e.Checked = r.Uint64N(20) < 3
		},
	}
}
