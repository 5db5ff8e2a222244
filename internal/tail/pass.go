package tail

import (
	"iter"
	"net/netip"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/datagram"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Pass is an answer that a primary has sealed for its client. The secondary that confirms it sends it on, which saves a trip between zones.
type Pass struct {
	// Nearest is a node in the client's zone.
	Nearest shardmap.NodeID
	To      netip.AddrPort
	Packet  []byte
}

// AppendTo adds the pass to a run.
func (p Pass) AppendTo(run []byte) []byte {
	ip := p.To.Addr().As16()
	return codec.AppendBytes(append(varint.Append(run, uint64(p.Nearest), uint64(p.To.Port())), ip[:]...), p.Packet)
}

// Passes yields those of a run, as views of it.
func Passes(run []byte) iter.Seq[Pass] {
	return func(yield func(Pass) bool) {
		for r := varint.NewReader(run); r.More(); {
			if pass := readPass(&r); r.Failed() || !yield(pass) {
				return
			}
		}
	}
}

func readPass(r *varint.Reader) Pass {
	nearest, port, ip, packet := r.Uvarint(), r.Uvarint(), r.Take(16), r.Bytes()
	if r.Failed() {
		return Pass{}
	}
	return Pass{shardmap.NodeID(nearest), netip.AddrPortFrom(netip.AddrFrom16([16]byte(ip)).Unmap(), uint16(port)), packet}
}

// CutPasses splits a run after as many passes as fit into so many bytes, and at least one.
func CutPasses(run []byte, bytes int) (first, rest []byte) {
	if len(run) <= bytes {
		return run, nil
	}
	end := 0
	for r := varint.NewReader(run); r.More(); {
		readPass(&r)
		next := len(run) - len(r.Rest())
		if next > bytes && end > 0 {
			break
		}
		end = next
	}
	return run[:end], run[end:]
}

// Passer turns runs of passes into datagrams. Those for one client share them.
type Passer struct {
	// Send must not keep the datagram.
	Send func(to netip.AddrPort, packet []byte)

	passes []Pass
	bundle datagram.Bundle
	to     netip.AddrPort
}

// Pass sends a run.
func (p *Passer) Pass(run []byte) {
	p.passes = slices.AppendSeq(p.passes[:0], Passes(run))
	slices.SortStableFunc(p.passes, func(a, b Pass) int { return a.To.Compare(b.To) })
	for _, pass := range p.passes {
		if pass.To != p.to {
			p.bundle.Flush(p)
		}
		p.to = pass.To
		p.bundle.Add(pass.Packet, p)
	}
	p.bundle.Flush(p)
}

// Emit implements datagram.Emitter.
func (p *Passer) Emit(packet []byte) { p.Send(p.to, packet) }
