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
	FieldType = iota
	FieldOutcome
	FieldAmount
	FieldCard
	FieldDevice
	FieldAccount
	FieldMerchant
)

// The values of FieldType. Those from typeView on differ only in name.
const (
	typePayment = iota
	typeLogin
	typeCardAdded
	typeView
)

// The values of FieldOutcome.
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
	FieldType:     {Name: "type", Type: Enum, Names: []string{"payment", "login", "card_added", "view", "search", "cart", "profile"}},
	FieldOutcome:  {Name: "outcome", Type: Enum, Names: []string{"ok", "declined", "failed"}},
	FieldAmount:   {Name: "amount", Type: Int},
	FieldCard:     {Name: "card_id"},
	FieldDevice:   {Name: "device_id"},
	FieldAccount:  {Name: "account_id"},
	FieldMerchant: {Name: "merchant_id"},
}

func isPayment(e *Event) bool     { return e.Values[FieldType] == typePayment }
func isPaid(e *Event) bool        { return isPayment(e) && e.Values[FieldOutcome] == outcomeOK }
func isDeclined(e *Event) bool    { return isPayment(e) && e.Values[FieldOutcome] == outcomeDeclined }
func isLogin(e *Event) bool       { return e.Values[FieldType] == typeLogin }
func isFailedLogin(e *Event) bool { return isLogin(e) && e.Values[FieldOutcome] == outcomeFailed }
func usesCard(e *Event) bool      { return isPayment(e) || e.Values[FieldType] == typeCardAdded }

var tallowmereObjects = []Object{
	cardAttempts:       {Entity: "card", Name: "attempts", Key: FieldCard, Kind: Count, Where: isPayment, Keep: time.Hour, Bucket: time.Second},
	cardSpend:          {Entity: "card", Name: "spend", Key: FieldCard, Kind: Sum, Input: FieldAmount, Where: isPaid, Keep: day, Bucket: time.Minute},
	cardDeclines:       {Entity: "card", Name: "declines", Key: FieldCard, Kind: Count, Where: isDeclined, Keep: day, Bucket: time.Minute},
	cardMerchants:      {Entity: "card", Name: "merchants", Key: FieldCard, Kind: Distinct, Input: FieldMerchant, Limit: defaultMaxMembers, Where: isPayment, Keep: day, Bucket: time.Minute},
	deviceFailedLogins: {Entity: "device", Name: "failed_logins", Key: FieldDevice, Kind: Count, Where: isFailedLogin, Keep: 30 * time.Minute, Bucket: time.Second},
	deviceActivity:     {Entity: "device", Name: "activity", Key: FieldDevice, Kind: Count, Keep: 5 * time.Minute, Bucket: time.Second},
	deviceCards:        {Entity: "device", Name: "cards", Key: FieldDevice, Kind: Distinct, Input: FieldCard, Limit: defaultMaxMembers, Where: usesCard, Keep: day, Bucket: time.Minute},
	deviceAccounts:     {Entity: "device", Name: "accounts", Key: FieldDevice, Kind: Distinct, Input: FieldAccount, Where: isLogin, Keep: day, Bucket: time.Minute},
	accountActions:     {Entity: "account", Name: "actions", Key: FieldAccount, Kind: Sequence, Items: Fields(FieldType, FieldOutcome, FieldAmount, FieldMerchant), Limit: 50, Keep: 30 * day},
	merchantDeclines:   {Entity: "merchant", Name: "declines", Key: FieldMerchant, Kind: Count, Where: isDeclined, Keep: time.Hour, Bucket: time.Second},
	merchantCards:      {Entity: "merchant", Name: "cards", Key: FieldMerchant, Kind: Distinct, Input: FieldCard, Limit: defaultMaxMembers, Where: isPayment, Keep: time.Hour, Bucket: time.Minute},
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
	behaviour
	keys                      keyspace
	accounts, cards, devices  uint64
	accountRank, merchantRank *zipf
	households, shops         sample // of devices with their accounts and cards; of merchants
}

// behaviour is how a marketplace's customers behave.
type behaviour struct {
	accountSkew, merchantSkew float64 // exponents of Zipf's law
	accountsPerMerchant       uint64
	strayOneIn                uint64 // events that use a random card or device
	declinedShare             float64
}

var usualBehaviour = behaviour{accountSkew: 0.8, merchantSkew: 1, accountsPerMerchant: 30, strayOneIn: 20, declinedShare: 0.08}

// Tallowmere returns the traffic of a payments marketplace.
func Tallowmere(accounts, space uint64) *Workload {
	return newMarketplace(accounts, space, usualBehaviour).workload()
}

// UnfollowedMerchant draws one of Tallowmere's merchants that the model doesn't follow, so that all workers share its traffic.
func UnfollowedMerchant(accounts, space uint64, r *rand.Rand) uint64 {
	m := newMarketplace(accounts, space, usualBehaviour)
	rank := r.Uint64N(max(accounts/m.accountsPerMerchant, 1))
	if m.shops.has(rank) {
		rank++
	}
	return m.keys.key(FieldMerchant, rank)
}

// Contended is Tallowmere for finding races: the hottest entity of each type gets about
// an eighth of the events or more, many others get hardly any, and every kind of set grows large.
func Contended(space uint64) *Workload {
	return newMarketplace(5000, space, behaviour{accountSkew: 1.35, merchantSkew: 1.05, accountsPerMerchant: 1, strayOneIn: 2, declinedShare: 0.25}).workload()
}

func newMarketplace(accounts, space uint64, h behaviour) *marketplace {
	devices, merchants := max(accounts*2/3, 1), max(accounts/h.accountsPerMerchant, 1)
	return &marketplace{
		behaviour:    h,
		keys:         keyspace(space),
		accounts:     accounts,
		cards:        accounts + (accounts+1)/2,
		devices:      devices,
		accountRank:  newZipf(accounts, h.accountSkew),
		merchantRank: newZipf(merchants, h.merchantSkew),
		households:   sampleOf(devices, 2000),
		shops:        sampleOf(merchants, 100),
	}
}

func (m *marketplace) workload() *Workload {
	return &Workload{
		Name: "tallowmere", Schema: examples.Tallowmere,
		Fields: tallowmereFields, Objects: tallowmereObjects, Questions: tallowmereQuestions,
		Accounts: m.accounts, HistorySpan: day, EventsPerCheck: 20.0 / 3, LateShare: 0.03, ResentShare: 0.01,
		Draw: m.draw,
	}
}

func (m *marketplace) draw(r *rand.Rand, e *Event) {
	m.drawAction(r, e)
	m.drawKeysOf(m.accountRank.draw(r), r, e)
}

// drawAction gives an event its type and outcome, and a payment its amount and merchant.
func (m *marketplace) drawAction(r *rand.Rand, e *Event) {
	e.Set(FieldOutcome, outcomeOK)
	switch percent := r.Uint64N(100); {
	case percent < 15:
		drawPayment(r, e, m.declinedShare)
		e.Checked = true
		merchant := m.merchantRank.draw(r)
		e.setKey(FieldMerchant, m.keys.key(FieldMerchant, merchant), m.shops.has(merchant))
	case percent < 30:
		e.Set(FieldType, typeLogin)
		if r.Float64() < 0.10 {
			e.Set(FieldOutcome, outcomeFailed)
		}
	case percent < 32:
		e.Set(FieldType, typeCardAdded)
	default:
		e.Set(FieldType, typeView+percent%4)
	}
}

// drawKeysOf gives an event an account, with a device and a card that are usually the account's own.
func (m *marketplace) drawKeysOf(account uint64, r *rand.Rand, e *Event) {
	device := account % m.devices
	followed := m.households.has(device)
	e.setKey(FieldAccount, m.keys.key(FieldAccount, account), followed)

	coins := r.Uint64()
	stray := coins>>2%m.strayOneIn == 0
	if usesCard(e) {
		card := account
		if stray && coins&1 == 0 {
			stray = false
			card = r.Uint64N(m.cards)
		} else if account%2 == 0 && coins&2 == 0 {
			card = m.accounts + account/2
		}
		e.setKey(FieldCard, m.keys.key(FieldCard, card), m.households.has(m.holder(card)%m.devices))
	}
	if stray {
		device = r.Uint64N(m.devices)
		followed = m.households.has(device)
	}
	e.setKey(FieldDevice, m.keys.key(FieldDevice, device), followed)
}

// holder returns the account that usually uses card.
func (m *marketplace) holder(card uint64) uint64 {
	if card < m.accounts {
		return card
	}
	return (card - m.accounts) * 2
}

func drawPayment(r *rand.Rand, e *Event, declinedShare float64) {
	e.Set(FieldType, typePayment)
	e.Set(FieldAmount, uint64(3000*math.Exp(r.NormFloat64()))+1)
	e.Set(FieldOutcome, outcomeOK)
	if r.Float64() < declinedShare {
		e.Set(FieldOutcome, outcomeDeclined)
	}
}
