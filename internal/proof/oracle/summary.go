package oracle

import (
	"cmp"
	"fmt"
	"slices"
)

type bucket struct{ Start, Total int64 }

// buckets are sorted by start.
type buckets []bucket

func (b buckets) find(start int64) (int, bool) {
	return slices.BinarySearchFunc(b, start, func(b bucket, start int64) int { return cmp.Compare(b.Start, start) })
}

func (b *buckets) add(start, amount int64) {
	i, found := b.find(start)
	if !found {
		*b = slices.Insert(*b, i, bucket{Start: start})
	}
	(*b)[i].Total += amount
}

func (b buckets) since(from int64) (total int64) {
	first, _ := b.find(from)
	for _, bucket := range b[first:] {
		total += bucket.Total
	}
	return total
}

// Item is one item of a sequence.
type Item struct {
	Time   int64  // Unix milliseconds
	Digest uint64 // see workload.Event.Digest
}

func compareItems(a, b Item) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Digest, b.Digest))
}

func insertItem(items []Item, item Item) []Item {
	i, _ := slices.BinarySearchFunc(items, item, compareItems)
	return slices.Insert(items, i, item)
}

// addItem also forgets what no later answer may show: whatever is older than
// limit acknowledged items.
func (o *Object) addItem(to Bound, item Item, limit int) {
	o.Items[to] = insertItem(o.Items[to], item)
	if len(o.Items[Acknowledged]) > limit {
		o.Items[Acknowledged] = slices.Delete(o.Items[Acknowledged], 0, 1)
		shown, _ := slices.BinarySearchFunc(o.Items[Sent], Item{Time: o.Items[Acknowledged][0].Time}, compareItems)
		o.Items[Sent] = o.Items[Sent][shown:]
	}
}

// itemsWereSent checks that an answer shows no item more often than it was sent.
func itemsWereSent(answer, sent []Item) error {
	if extra, ok := firstMissing(sortedItems(answer), sent); ok {
		return fmt.Errorf("the item at %d is repeated, was never sent, or has been pushed out by newer ones", extra.Time)
	}
	return nil
}

// itemsAreShown checks that an answer leaves out no acknowledged item that it had room for.
func itemsAreShown(answer, acked []Item, limit int, from int64) error {
	if len(answer) >= limit {
		from = answer[len(answer)-1].Time + 1
	}
	first, _ := slices.BinarySearchFunc(acked, Item{Time: from}, compareItems)
	if missing, ok := firstMissing(acked[first:], sortedItems(answer)); ok {
		return fmt.Errorf("its %d items lack an acknowledged one, at %d", len(answer), missing.Time)
	}
	return nil
}

func sortedItems(items []Item) []Item {
	items = slices.Clone(items)
	slices.Reverse(items)
	slices.SortFunc(items, compareItems)
	return items
}

// firstMissing finds an item that is in part more often than in whole. Both are sorted.
func firstMissing(part, whole []Item) (Item, bool) {
	for _, item := range part {
		i, found := slices.BinarySearchFunc(whole, item, compareItems)
		if !found {
			return item, true
		}
		whole = whole[i+1:]
	}
	return Item{}, false
}
