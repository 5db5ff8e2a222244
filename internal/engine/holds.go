package engine

// Holds reports whether the shard has a record for an encoded key, even one that has expired and awaits the sweep.
// Copies sweep at different moments, so it may guide admission, but never how an entry is applied.
func (s *Shard) Holds(key []byte) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.serving() && s.store.index.Find(key, s.store.index.Hash(key)) != nil
}
