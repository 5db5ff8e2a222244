package expr

import (
	"encoding/binary"
	"math"
	"math/big"
	"net/netip"
	"strings"
)

// ipPrefix gives the network of an IP address in CIDR notation, or null for text that is no address.
// A network that lies within one result gives that result, so calls can be nested.
// Stored keys depend on the exact result.
func (c *compiler) ipPrefix(name string, args []Operand) Operand {
	c.need(name, String, args[0])
	bits4, isLiteral4 := args[1].literalInt(0, 32)
	bits6, isLiteral6 := args[2].literalInt(0, 128)
	if !isLiteral4 || !isLiteral6 {
		return c.failf("%s needs a literal length for IPv4, up to 32, and one for IPv6, up to 128, as in %[1]s(ip, 24, 64)", name)
	}
	isStored := args[0].isStored
	return c.emit(Type{Kind: String}, operation{extraCost: 4 * libraryCost, apply: func(out, a, _ *Value) {
		if isStored && IsAbbreviation(a.text) { // its middle may be an address among spaces
			out.state = unknown
			return
		}
		address, hostBits := parseAddress(a.text)
		bits := bits6
		if address.Is4() {
			bits = bits4
		}
		if out.SetText(""); address.IsValid() && bits <= address.BitLen()-hostBits {
			out.SetText(netip.PrefixFrom(address, bits).Masked().String())
		} else {
			out.state = null
		}
	}}, args[0], args[0])
}

// parseAddress also takes the spaces, brackets and port with which servers log an address. A server that listens on both
// protocols writes an IPv4 caller as ::ffff:a.b.c.d, so that counts as IPv4. Other text gives the zero Addr.
// In CIDR notation, so many of the address's last bits are open.
func parseAddress(text string) (_ netip.Addr, hostBits int) {
	text = strings.Trim(text, spaces)
	if strings.Contains(text, "/") {
		network, _ := netip.ParsePrefix(text)
		return network.Addr().Unmap(), network.Addr().BitLen() - network.Bits()
	}
	if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") {
		text = text[1 : len(text)-1]
	}
	if !strings.ContainsAny(text, ".:") {
		return addressOfNumber(text), 0
	}
	address, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		address = withPort.Addr()
	}
	return address.Unmap(), 0
}

// addressOfNumber reads an address as INET_ATON writes it, also from a signed column, and an IPv6 address as one number likewise.
// It takes only the ranges that callers have, since a log writes 0, 1 or -1 for no address.
func addressOfNumber(text string) netip.Addr {
	const mostDigits = 39 // of 128 bits
	if len(text) > mostDigits {
		return netip.Addr{}
	}
	var bytes [16]byte
	number, isNumber := new(big.Int).SetString(text, 10)
	switch {
	case !isNumber || number.String() != text || number.BitLen() > 128:
	case number.IsInt64() && number.Int64() >= math.MinInt32 && number.Int64() <= math.MaxUint32:
		if binary.BigEndian.PutUint32(bytes[:], uint32(number.Int64())); bytes[0] >= 1 && bytes[0] < 224 {
			return netip.AddrFrom4([4]byte(bytes[:]))
		}
	case number.Sign() > 0:
		address := netip.AddrFrom16([16]byte(number.FillBytes(bytes[:])))
		if isGlobal := bytes[0]>>5 == 1; isGlobal || address.IsPrivate() || address.Is4In6() {
			return address.Unmap()
		}
	}
	return netip.Addr{}
}
