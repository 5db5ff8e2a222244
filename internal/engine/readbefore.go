package engine

// ReadBefore is a query that the applier answers just before one command of a committed entry. The answer has exactly the events
// that precede that command in the log, and the query's own event where the query counts it.
type ReadBefore struct {
	// Command is the command's place in its entry, from 0.
	Command int
	Query   []byte
	// Answer is set by the applier. It is nil if the shard refuses the query, or the answers of one Apply have filled their memory.
	Answer []byte
}

// answerBefore applies the commands so far, and reads. It doesn't wait for the end of the entry, as other reads do.
func (a *Applier) answerBefore(job *Job, r *ReadBefore) {
	a.flush()
	s := job.Shard
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.serving() && a.answeredBytes < maxAnswerBytes {
		r.Answer, _ = s.read(nil, r.Query, new(Overlay), job.stamp(), maxAnswerBytes) // its client asks again, and learns the error
		a.answeredBytes += len(r.Answer)
	}
}
