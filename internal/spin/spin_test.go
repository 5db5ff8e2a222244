package spin

import (
	"sync"
	"testing"
	"time"
)

func TestLocksExcludeWhetherTheySpinOrPark(t *testing.T) {
	var (
		plain  Mutex
		shared RWMutex
	)
	for name, locks := range map[string][2]sync.Locker{
		"Mutex":   {&plain, &plain},
		"RWMutex": {&shared, readLocker{&shared}},
	} {
		t.Run(name, func(t *testing.T) {
			const writers, rounds = 4, 500
			var (
				first, second int
				group         sync.WaitGroup
			)
			for range writers {
				group.Go(func() {
					for round := range rounds {
						locks[0].Lock()
						first++
						if round == 0 {
							time.Sleep(20 * time.Millisecond) // outlasts the others' spinning
						}
						second++
						locks[0].Unlock()

						locks[1].Lock()
						if first != second {
							t.Errorf("read %d and %d in the middle of a write", first, second)
						}
						locks[1].Unlock()
					}
				})
			}
			group.Wait()
			if first != writers*rounds {
				t.Errorf("%d writes of %d took effect", first, writers*rounds)
			}
		})
	}
}

type readLocker struct{ *RWMutex }

func (l readLocker) Lock()   { l.RLock() }
func (l readLocker) Unlock() { l.RUnlock() }
