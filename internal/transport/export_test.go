package transport

// PendingBytes returns what unfinished requests are charged, for leak checks.
func (c *Client) PendingBytes() (bytes int) {
	for _, l := range []*lane{c.reads, c.writes.lane} {
		l.mu.Lock()
		bytes += l.pending + l.sent + len(l.resting)
		l.mu.Unlock()
	}
	return bytes
}
