package pressure

import "time"

// Kind says what an update's entity is to the shard.
type Kind uint8

// The kinds of entity.
const (
	Known Kind = iota
	Hot        // known, and it takes more than its share of the node's traffic
	New
)

// Class is a set of updates that are all taken or all refused.
type Class struct {
	Type uint32 // the entity type's ID
	Kind Kind
}

const (
	halfLife = time.Second
	// A class floods if it would use up the reserve within floodHorizon, and asks for at least 1/floodRatio
	// of what the largest class does. One bot often floods several: a new card and a new device with each payment.
	floodHorizon = time.Hour
	floodRatio   = 4
)

// Demand counts the bytes that each class has lately asked a node to take. Refused updates count
// too, or a refusal would end its own cause. It is not safe for concurrent use.
type Demand struct {
	floodBytes          int64 // the demand in one halfLife that would use up the reserve within floodHorizon
	bytes               map[Class]int64
	largest, largestNew int64
	halvedAt            time.Duration
}

// NewDemand returns the count for a node with this memory budget.
func NewDemand(budget int64) *Demand {
	return &Demand{floodBytes: reserveOf(budget) / int64(floodHorizon/halfLife), bytes: map[Class]int64{}}
}

// Advance lets earlier demand fade. now is a reading of a monotonic clock.
func (d *Demand) Advance(now time.Duration) {
	halvings := int64((now - d.halvedAt) / halfLife)
	if halvings <= 0 {
		return
	}
	d.halvedAt += time.Duration(halvings) * halfLife
	d.largest >>= halvings
	d.largestNew >>= halvings
	for class := range d.bytes {
		d.bytes[class] >>= halvings
		if d.bytes[class] == 0 {
			delete(d.bytes, class)
		}
	}
}

// Add counts one update.
func (d *Demand) Add(class Class, bytes int) {
	total := d.bytes[class] + int64(bytes)
	d.bytes[class] = total
	d.largest = max(d.largest, total)
	if class.Kind == New {
		d.largestNew = max(d.largestNew, total)
	}
}

// Refuses reports whether a class is turned away at a level.
func (d *Demand) Refuses(level Level, class Class) bool {
	switch level {
	case None:
		return false
	case Moderate:
		// New entities are compared only with each other, since known ones bring much traffic and little growth.
		return class.Kind == New && d.floods(class, d.largestNew)
	case Severe:
		return class.Kind == New || d.floods(class, d.largest)
	default:
		return true
	}
}

func (d *Demand) floods(class Class, largest int64) bool {
	return d.bytes[class] > d.floodBytes && d.bytes[class]*floodRatio >= largest
}
