# An address that came as a number counted for no network

State: fixed for decimal numbers whose highest byte comes first

**Found by** an independent tester, who [showed it for files](an-export-gave-no-derived-key.md).

**How it showed.** A running stream or a client began to send `3405803777` in place of `203.0.113.1`. The network's counts stopped, and stayed trusted.

**Cause.** `ip_prefix` gave null for a number, as for any text that is no address. Only a file and a new stream were refused for that.

| Option | Verdict |
| --- | --- |
| Flag or reject each event whose address can't be read | A shopper could flag every network with one forged header, and logs write `-` for none. |
| Flag a stream in which many are null | It does nothing for clients, and has no right threshold. |
| Read any number as an address | All events with `0` or `-1` for none would share a network, and its limit would decline them. |
| **Read the numbers that a caller's address can be** | Chosen. |

**Fix.** A plain decimal number is an IPv4 address from 1.0.0.0 to 223.255.255.255, also as a signed 32-bit number, or a global, private or mapped IPv6 address. The highest byte comes first, as in `INET_ATON`.
About one IPv4 address in 40 has no letter in hexadecimal, and would pass for such a number. So eight digits don't show that a file's addresses can be read, and a file in hexadecimal is still refused.

**Cost.** Senders derive their fields, so no entry of a log changes its meaning. One that hasn't been upgraded still gives such an event no network. Events that were saved so need a repair.

**What remains.** A live sender that writes hexadecimal, or the lowest byte first, still counts for no network or for a wrong one. `require` rejects most of the first.
`TestKnownAnAddressInHexadecimalOrWithItsLowestByteFirstMissesItsNetwork` shows both.

**Tests.** `TestAnAddressThatComesAsANumberCountsForItsNetwork` in `internal/tools/backfill`, `TestEverySpellingOfAnAddressGivesOnePrefix` and `TestDataThatNeverGivesADerivedKeyIsRefused`.
