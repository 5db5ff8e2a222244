package arena

// Queue is a queue of bytes in pool memory, so that it counts toward a node's budget.
type Queue struct {
	pool       *Pool
	blocks     []Ref
	head, tail int // offsets in the first block and in the last
}

const queueBlockBytes = 16 << 10

var queueBlockClass = ClassOf(queueBlockBytes)

// NewQueue returns an empty queue.
func NewQueue(pool *Pool) Queue { return Queue{pool: pool} }

// Size returns how much of the pool the queue takes.
func (b *Queue) Size() int { return len(b.blocks) * queueBlockBytes }

// Empty reports whether all bytes have been read.
func (b *Queue) Empty() bool { return len(b.blocks) == 0 }

// Write appends bytes.
func (b *Queue) Write(data []byte) {
	for len(data) > 0 {
		if b.Empty() || b.tail == queueBlockBytes {
			b.blocks, b.tail = append(b.blocks, b.pool.Alloc(queueBlockClass)), 0
		}
		n := copy(b.pool.Bytes(b.blocks[len(b.blocks)-1], queueBlockBytes)[b.tail:], data)
		b.tail, data = b.tail+n, data[n:]
	}
}

// Read moves up to limit bytes to dst.
func (b *Queue) Read(dst []byte, limit int) []byte {
	for limit > 0 && !b.Empty() {
		end := queueBlockBytes
		if len(b.blocks) == 1 {
			end = b.tail
		}
		n := min(limit, end-b.head)
		dst = append(dst, b.pool.Bytes(b.blocks[0], end)[b.head:][:n]...)
		b.head, limit = b.head+n, limit-n
		if b.head == end {
			b.pool.Free(b.blocks[0], queueBlockClass)
			b.blocks, b.head = b.blocks[1:], 0
		}
	}
	return dst
}

// Free discards the unread bytes.
func (b *Queue) Free() {
	for _, ref := range b.blocks {
		b.pool.Free(ref, queueBlockClass)
	}
	b.blocks = nil
}
