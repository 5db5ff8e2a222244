package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/latelydb/lately/examples"
)

// FullAccounts is the whole Tallowmere population, which also has one and a half
// cards, two thirds of a device and a thirtieth of a merchant for each account.
const FullAccounts = 60_000_000

// Tallowmere's fields.
const (
	fieldType = iota
	fieldOutcome
	fieldAmount
	fieldCard
	fieldDevice
	fieldAccount
	fieldMerchant
)

// The values of fieldType. Those from typeView on differ only in name.
const (
	typePayment = iota
	typeLogin
	typeCardAdded
	typeView
)

// The values of fieldOutcome.
const (
	outcomeOK = iota
	outcomeDeclined
	outcomeFailed
)

// Tallowmere's objects.
const (
	cardAttempts = iota
	cardSpend
	cardDeclines
	cardMerchants
	deviceFailedLogins
	deviceActivity
	deviceCards
	deviceAccounts
	accountActions
	merchantDeclines
	merchantCards
)

const (
	day               = 24 * time.Hour
	defaultMaxMembers = 16_000_000
)

var tallowmereFields = []Field{
	fieldType:     {Name: "type", Type: Enum, Names: []string{"payment", "login", "card_added", "view", "search", "cart", "profile"}},
	fieldOutcome:  {Name: "outcome", Type: Enum, Names: []string{"ok", "declined", "failed"}},
	fieldAmount:   {Name: "amount", Type: Int},
	fieldCard:     {Name: "card_id"},
	fieldDevice:   {Name: "device_id"},
	fieldAccount:  {Name: "account_id"},
	fieldMerchant: {Name: "merchant_id"},
}

func isPayment(e *Event) bool     { return e.Values[fieldType] == typePayment }
func isPaid(e *Event) bool        { return isPayment(e) && e.Values[fieldOutcome] == outcomeOK }
func isDeclined(e *Event) bool    { return isPayment(e) && e.Values[fieldOutcome] == outcomeDeclined }
func isLogin(e *Event) bool       { return e.Values[fieldType] == typeLogin }
func isFailedLogin(e *Event) bool { return isLogin(e) && e.Values[fieldOutcome] == outcomeFailed }
func usesCard(e *Event) bool      { return isPayment(e) || e.Values[fieldType] == typeCardAdded }

var tallowmereObjects = []Object{
	cardAttempts:       {Entity: "card", Name: "attempts", Key: fieldCard, Kind: Count, Where: isPayment, Keep: time.Hour, Bucket: time.Second},
	cardSpend:          {Entity: "card", Name: "spend", Key: fieldCard, Kind: Sum, Input: fieldAmount, Where: isPaid, Keep: day, Bucket: time.Minute},
	cardDeclines:       {Entity: "card", Name: "declines", Key: fieldCard, Kind: Count, Where: isDeclined, Keep: day, Bucket: time.Minute},
	cardMerchants:      {Entity: "card", Name: "merchants", Key: fieldCard, Kind: Distinct, Input: fieldMerchant, Limit: defaultMaxMembers, Where: isPayment, Keep: day, Bucket: time.Minute},
	deviceFailedLogins: {Entity: "device", Name: "failed_logins", Key: fieldDevice, Kind: Count, Where: isFailedLogin, Keep: 30 * time.Minute, Bucket: time.Second},
	deviceActivity:     {Entity: "device", Name: "activity", Key: fieldDevice, Kind: Count, Keep: 5 * time.Minute, Bucket: time.Second},
	deviceCards:        {Entity: "device", Name: "cards", Key: fieldDevice, Kind: Distinct, Input: fieldCard, Limit: defaultMaxMembers, Where: usesCard, Keep: day, Bucket: time.Minute},
	deviceAccounts:     {Entity: "device", Name: "accounts", Key: fieldDevice, Kind: Distinct, Input: fieldAccount, Where: isLogin, Keep: day, Bucket: time.Minute},
	accountActions:     {Entity: "account", Name: "actions", Key: fieldAccount, Kind: Sequence, Items: Fields(fieldType, fieldOutcome, fieldAmount, fieldMerchant), Limit: 50, Keep: 30 * day},
	merchantDeclines:   {Entity: "merchant", Name: "declines", Key: fieldMerchant, Kind: Count, Where: isDeclined, Keep: time.Hour, Bucket: time.Second},
	merchantCards:      {Entity: "merchant", Name: "cards", Key: fieldMerchant, Kind: Distinct, Input: fieldCard, Limit: defaultMaxMembers, Where: isPayment, Keep: time.Hour, Bucket: time.Minute},
}

var tallowmereQuestions = []Question{
	{Object: cardAttempts, Window: time.Minute},
	{Object: cardAttempts, Window: time.Hour},
	{Object: cardSpend, Window: 6 * time.Hour},
	{Object: cardDeclines, Window: day},
	{Object: cardMerchants, Window: day},
	{Object: deviceFailedLogins, Window: 30 * time.Minute},
	{Object: deviceActivity, Window: time.Minute},
	{Object: deviceCards, Window: time.Hour},
	{Object: deviceAccounts, Window: day, Member: true},
	{Object: accountActions},
	{Object: merchantDeclines, Window: 10 * time.Minute},
	{Object: merchantCards, Window: 15 * time.Minute},
}

// marketplace computes the population instead of storing it. Account a usually
// uses device a mod devices and card a; an even account also has card accounts + a/2.
type marketplace struct {
	keys                      keyspace
	accounts, cards, devices  uint64
	accountRank, merchantRank *zipf
	households, shops         sample // of devices with their accounts and cards; of merchants
}

// Tallowmere returns the traffic of a payments marketplace.
func Tallowmere(accounts, space uint64) *Workload {
	devices, merchants := max(accounts*2/3, 1), max(accounts/30, 1)
	m := &marketplace{
		keys:         keyspace(space),
		accounts:     accounts,
		cards:        accounts + (accounts+1)/2,
		devices:      devices,
		accountRank:  newZipf(accounts, 0.8),
		merchantRank: newZipf(merchants, 1),
		households:   sampleOf(devices, 2000),
		shops:        sampleOf(merchants, 100),
	}
	return &Workload{
		Name: "tallowmere", Schema: examples.Tallowmere,
		Fields: tallowmereFields, Objects: tallowmereObjects, Questions: tallowmereQuestions,
		Accounts: accounts, HistorySpan: day, EventsPerCheck: 20.0 / 3, LateShare: 0.03, ResentShare: 0.01,
		Draw: m.draw,
	}
}

func (m *marketplace) draw(r *rand.Rand, e *Event) {
	e.Set(fieldOutcome, outcomeOK)
	switch percent := r.Uint64N(100); {
	case percent < 15:
		drawPayment(r, e, 0.08)
		e.Checked = true
		merchant := m.merchantRank.draw(r)
		e.setKey(fieldMerchant, m.keys.key(fieldMerchant, merchant), m.shops.has(merchant))
	case percent < 30:
		e.Set(fieldType, typeLogin)
		if r.Float64() < 0.10 {
			e.Set(fieldOutcome, outcomeFailed)
		}
	case percent < 32:
		e.Set(fieldType, typeCardAdded)
	default:
		e.Set(fieldType, typeView+percent%4)
	}

	account := m.accountRank.draw(r)
	device := account % m.devices
	followed := m.households.has(device)
	e.setKey(fieldAccount, m.keys.key(fieldAccount, account), followed)

	coins := r.Uint64()
	stray := coins>>2%20 == 0
	if usesCard(e) {
		card := account
		if stray && coins&1 == 0 {
			stray = false
			card = r.Uint64N(m.cards)
		} else if account%2 == 0 && coins&2 == 0 {
			card = m.accounts + account/2
		}
		e.setKey(fieldCard, m.keys.key(fieldCard, card), m.households.has(m.holder(card)%m.devices))
	}
	if stray {
		device = r.Uint64N(m.devices)
		followed = m.households.has(device)
	}
	e.setKey(fieldDevice, m.keys.key(fieldDevice, device), followed)
}

// holder returns the account that usually uses card.
func (m *marketplace) holder(card uint64) uint64 {
	if card < m.accounts {
		return card
	}
	return (card - m.accounts) * 2
}

func drawPayment(r *rand.Rand, e *Event, declinedShare float64) {
	e.Set(fieldType, typePayment)
	e.Set(fieldAmount, uint64(3000*math.Exp(r.NormFloat64()))+1)
	e.Set(fieldOutcome, outcomeOK)
	if r.Float64() < declinedShare {
		e.Set(fieldOutcome, outcomeDeclined)
	}
}
