package oracle

import (
	"cmp"
	"errors"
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
func (o *object) addItem(to side, item Item, limit int) {
	o.Items[to] = insertItem(o.Items[to], item)
	if len(o.Items[acked]) > limit {
		o.Items[acked] = slices.Delete(o.Items[acked], 0, 1)
		shown, _ := slices.BinarySearchFunc(o.Items[sent], Item{Time: o.Items[acked][0].Time}, compareItems)
		o.Items[sent] = o.Items[sent][shown:]
	}
}

// itemsWereSent checks an answer's order and length, and that it shows no item
// more often than it was sent. Items of equal time may come in any order, since
// a client can't tell which of two racing events was saved later.
func itemsWereSent(answer, sent []Item, limit int) error {
	if len(answer) > limit {
		return fmt.Errorf("got %d items, with a limit of %d", len(answer), limit)
	}
	if !slices.IsSortedFunc(answer, func(a, b Item) int { return cmp.Compare(b.Time, a.Time) }) {
		return errors.New("the items are not newest first")
	}
	if extra, ok := firstMissing(sortedItems(answer), sent); ok {
		return fmt.Errorf("the item at %d was not sent, is shown twice, or has been pushed out by newer ones", extra.Time)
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
		return fmt.Errorf("the acknowledged item at %d is not among the %d shown", missing.Time, len(answer))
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
