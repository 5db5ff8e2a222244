// Package pause lets long work that no check waits for give its core away, without knowing of clocks or threads.
package pause

// PieceBytes is how much data such work reads, writes or loads between two pauses. That takes about 100 µs.
const PieceBytes = 16 << 10

// Func is called between two pieces of work, and may block for a moment. The caller holds no lock that every check needs. A nil Func never pauses.
type Func func()

// Now pauses.
func (f Func) Now() {
	if f != nil {
		f()
	}
}

// Every returns a function that pauses at one call in so many, for work whose steps are much shorter than a piece.
func (f Func) Every(calls int) func() {
	count := 0
	return func() {
		if count++; count%calls == 0 {
			f.Now()
		}
	}
}
