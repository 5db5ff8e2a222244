package archive

import "context"

// dataTurns bounds how many shards a process sends data files to at once. A node holds each such shard's present file in its working
// memory until that is whole, and a file has up to 17 MiB.
var dataTurns = make(chan struct{}, 4)

// DataTurn is one shard's turn to be sent its data files. The zero value has yet to wait for it.
type DataTurn struct{ taken bool }

// Await returns once it is the shard's turn, or ctx has ended.
func (t *DataTurn) Await(ctx context.Context) {
	if t.taken {
		return
	}
	select {
	case dataTurns <- struct{}{}:
		t.taken = true
	case <-ctx.Done():
	}
}

// End passes the turn on, if the shard has it.
func (t *DataTurn) End() {
	if t.taken {
		<-dataTurns
	}
}
