package expr

import (
	"strconv"
	"strings"
	"testing"
)

// Stored keys depend on these results, so a new release of Go must not change them.
func TestEverySpellingOfAnAddressGivesOnePrefix(t *testing.T) {
	for want, spellings := range map[string][]string{
		"2001:db8::/64": {
			"2001:db8::1", "2001:DB8:0:0:ffff::2", "2001:0db8:0000:0000:0001:0002:0003:0004", "2001:db8::1.2.3.4",
			"[2001:db8::1]", "[2001:db8::1]:443", "2001:db8::1%eth0", " 2001:db8::1\n", "2001:db8::1/128", "42540766411282592856903984951653826561",
		},
		"2001:db8:0:1::/64": {"2001:db8:0:1::", "2001:db8::1:0:0:0:5"},
		"203.0.113.0/24": {
			"203.0.113.7", "203.0.113.255:8080", "::ffff:203.0.113.7", "::FFFF:cb00:7107", "[::ffff:203.0.113.7]:80",
			"203.0.113.7/32", "203.0.113.0/24", "::ffff:203.0.113.7/128", "3405803783", " 3405803783", "-889163513", "281474087547143",
		},
		"1.1.1.0/24": {"16843009"},
		"null": {
			"", "-", "unknown", "[]", "203.0.113", "203.0.113.256", "203.000.113.7", "203.0.113.7, 10.0.0.1", "203.0.112.0/23",
			"2001:db8::/63", "::ffff:203.0.112.0/119", "2001:db8::1::2", "2001:00db8::1", "example.test:80",
			"0", "1", "-1", "999999", "4294967295", "4294967296", "-3405803783", "03405803783", "+3405803783", "1799100000000", "cb007107", strings.Repeat("9", 39),
		},
	} {
		for _, spelling := range spellings {
			if got := evaluate("ip_prefix(" + strconv.Quote(spelling) + ", 24, 64)"); got != want {
				t.Errorf("%q gives %s, want %s", spelling, got, want)
			}
		}
	}
	for source, want := range map[string]string{
		"ip_prefix('203.0.113.200', 25, 0)":                         "203.0.113.128/25",
		"ip_prefix('2001:db8:0:1ff::1', 0, 56)":                     "2001:db8:0:100::/56",
		"ip_prefix('2001:DB8:0::1', 32, 128)":                       "2001:db8::1/128",
		"ip_prefix(ip_prefix('2001:db8:0:1ff::1', 24, 64), 16, 48)": "2001:db8::/48",
		"ip_prefix(long, 24, 64)":                                   "unknown",
		"ip_prefix(country, 24, 64) == null":                        "true",
		"ip_prefix(country, 64, 24)":                                "a literal length for IPv4",
		"ip_prefix(country, 24, n)":                                 "a literal length for IPv4",
		"ip_prefix(country, 64)":                                    "ip_prefix(address, IPv4 bits, IPv6 bits)",
		"ip_prefix(n, 24, 64)":                                      "a string",
	} {
		if got := evaluate(source); !strings.Contains(got, want) {
			t.Errorf("%s gives %s, want %s", source, got, want)
		}
	}
}
