# A partial check stops at a node that is cut off

State: fixed

Found by an independent tester.

**How it showed.** One of three nodes was cut off from its peers. A third of a Python client's checks with `partial` and `read="secondary"` had only `too_stale` errors, for as long as the cut lasted. Java had the same code.

**Cause.** The node replied at once with status 200, and the client took any such reply as served.

**Fix.** A reply with a `too_stale` value counts as a failed try while another address is untried, and the node is avoided. The call returns that reply if the later tries fail. Only avoiding the node was tried first: 3 of 150 checks still failed, since a client tries an avoided node again after 5 seconds. Other errors of a partial check end the call as before, because they come after most of its timeout, or from an overload.

**Test.** `test_a_partial_check_goes_past_a_stale_node`, `test_a_stale_nodes_part_is_kept_if_the_next_try_fails`, and `aPartialCheckGoesPastAStaleNode` in Java.

**Cost.** While a shard has no fresh secondary at all, such a check asks each address once.
