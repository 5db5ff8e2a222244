package datagram

// WindowBytes is the most that one end sends before the other confirms any of it.
const WindowBytes = 32 * room

var padding [room]byte

// Emitter sends a datagram to the other end of a channel, and must not keep it.
type Emitter interface{ Emit(packet []byte) }

// stream is one end of a channel. Each datagram says how much its sender has received, and fills its spare room with
// earlier bytes that are still unconfirmed. So the next datagram repairs a loss, and confirming costs no packet.
type stream struct {
	id   ID
	keys keys
	out  Emitter
	// wallMs dates the records that a client sends.
	wallMs int64

	// unconfirmed holds the outgoing bytes from the offset confirmed on. Those before the offset sent have left.
	unconfirmed     byteQueue
	confirmed, sent uint64
	// window is how far sent may be ahead of confirmed. A loss shrinks it to one datagram, and confirmations widen it.
	window uint64

	received uint64
	// reportedGap says that the other end has been asked for the bytes that follow received.
	reportedGap bool
	// droppedTo is where the bytes end that came after that gap.
	droppedTo uint64

	// A client uses the first of these, and a node the second.
	unorderedIn  unorderedIn
	unorderedOut unorderedOut
}

func (s *stream) written() uint64 { return s.confirmed + uint64(s.unconfirmed.len) }

func (s *stream) write(frames []byte) {
	s.unconfirmed.push(frames)
	s.flush(0, false)
}

// flush sends what the window allows. If that is nothing and always is set, it sends one datagram all the same.
func (s *stream) flush(flags byte, always bool) {
	limit := max(s.sent, min(s.written(), s.confirmed+s.window))
	for ; s.sent < limit || always; flags, always = 0, false {
		advances := s.sent < limit
		s.sent = min(s.sent+room, limit)
		inFlight := s.sent - s.confirmed
		if advances && s.sent == limit && inFlight > s.window/2 {
			flags |= flagConfirm
		}
		from := inFlight - min(inFlight, room)
		s.send(kindData, nil, record{flags: flags, offset: s.confirmed + from, data: s.unconfirmed.bytes()[from:inFlight]})
	}
}

// send seals one datagram. A spent key seals none, so the channel falls silent and the client replaces it.
func (s *stream) send(kind byte, clearPart []byte, r record) {
	if s.keys.spent() {
		return
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	if r.wallMs, r.received = s.wallMs, s.received; kind == kindData {
		s.addPrefix(&r, w.data[:])
	}
	s.out.Emit(s.keys.seal(append(appendPrefix(w.packet[:0], kind, s.id), clearPart...), w.plain[:], r))
}

// sendPadded sends a datagram of MaxBytes, so that no channel opens on a path that drops large ones.
func (s *stream) sendPadded(kind byte, clearPart []byte) {
	s.send(kind, clearPart, record{data: padding[len(clearPart):]})
}

func (s *stream) rewind() { s.sent, s.window = s.confirmed, room }

// take acts on a record, and returns the bytes of it that are new. It drops bytes that follow a gap.
func (s *stream) take(r record) (fresh []byte) {
	if r.received > s.confirmed && r.received <= s.written() {
		gain := r.received - s.confirmed
		s.unconfirmed.drop(int(gain))
		s.confirmed, s.sent, s.window = r.received, max(s.sent, r.received), min(s.window+gain, WindowBytes)
	}
	if r.flags&flagResend != 0 && r.received == s.confirmed && s.sent > s.confirmed {
		s.rewind()
	}
	var flags byte
	switch end := r.offset + uint64(len(r.data)); {
	case r.offset > s.received:
		// Bytes that come again show that their sender may have missed the first request.
		isRepeat := end <= s.droppedTo && r.flags&(flagConfirm|flagRepair) != 0
		if s.droppedTo = max(s.droppedTo, end); !s.reportedGap || isRepeat {
			flags, s.reportedGap = flagResend, true
		}
	case r.offset <= s.received && end > s.received:
		fresh = r.data[s.received-r.offset:]
		// If these bytes were merely overtaken, the other end may have ignored the earlier request as outdated.
		if end < s.droppedTo {
			flags = flagResend
		}
		s.received, s.reportedGap = end, false
	}
	switch {
	case r.flags&flagRepair == 0:
	case len(fresh) > 0:
		flags |= flagRepair | flagMended
	case s.unconfirmed.len > 0 && !s.unorderedOut.willBring(s.written()) || s.unorderedOut.hasDue():
		flags |= flagRepair
	}
	s.flush(flags, flags != 0 || r.flags&flagConfirm != 0)
	return fresh
}
