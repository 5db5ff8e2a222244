# An address's network as a key

## The problem

One IPv6 customer has a whole /64, and can use a new address for each attempt. The manual offered `substring_index` for subnets. An independent tester showed that `substring_index(ip, ':', 4)` makes
each address of `2001:db8::/64` a key of its own, since `::` stands for the missing groups. A limit on that key never fires.

## The function

`ip_prefix(ip, 24, 64)` parses with `net/netip`, and prints CIDR notation. These choices were made by reasoning, and nothing was timed.

| choice | why |
| --- | --- |
| Two lengths | One field has addresses of both protocols. A single length fits only one, and the other would be counted wrongly with no sign. |
| `::ffff:a.b.c.d` is IPv4 | Otherwise every IPv4 caller of a server that listens on both protocols would share the key `::/64`. |
| Brackets, ports, zones and outer spaces are dropped | Servers log them, and they have one meaning. |
| Other text is null, not unknown | Logs write `-` or `unknown` for no address, and an unknown key would reject or flag those events. `require` rejects them if that is wanted. |
| A network counts if it lies within one result | An independent tester found that all CIDR notation gave null. So a nested call, and a column of addresses with `/32`, counted nothing, with no flag. A wider network still has no one answer. |
| `64:ff9b::/96` stays IPv6 | Translators may use any prefix, so no list of them would be whole. |
| A decimal number is an address, within the ranges that callers have | [Senders that began to write numbers](bugs/an-address-as-a-number-counted-for-no-network.md) counted for no network. |
| Leading zeros in IPv4 are no address | Some parsers read them as octal. |

Stored keys depend on the result, and Go has tightened its parser before. So a test pins each spelling.

## The last release

Its clients compile a schema's derived fields together, and if one fails they take all for unknown. So none may get a schema with this function.

| option | verdict |
| --- | --- |
| Wait only for rules 7 | Those say that all nodes are upgraded. Clients come afterwards. |
| Also refuse such a client the map | Safe, since it can't work with its older schema either: in one run, a running gateway of a680ff8b refused every event and check, and named the cause. But applying the schema would so stop every old gateway at once. |
| **Also refuse the change while such a client is connected** | Chosen. The operator learns of it beforehand, with its host. Only a client that was off, or cut off, meets the refusal of the map. |

`lately init` refuses the schema if a founding node is old.
