# X6: a flood of TLS handshakes holds every tenant's missing-data alerts

Area: Tenants, strangers and overload

Harm: Crashes and hangs

Cause: Overload and stalls

**This bug is open** for floods that keep a handshake waiting for seconds. That takes more at once than the node signs in a second.

## Known issue

With `--tls-cert`, anyone who can reach a node and keeps more handshakes waiting than it signs in a second holds every tenant's alerts about missing data by three retry horizons, or four and a half without `--external-url`, and for as long as probes of that keep failing. At a node that is starved of processor time, fewer clients are enough. Have a load balancer end TLS and limit each client's rate of connections.

## How it shows

[At full size](../twice-harborlight.md), on hosts that withheld up to half of a machine, ordinary senders brought it on three times in twelve minutes. [That is mended](../slow-handshakes.md): handshakes that are only slow, for up to 6 s, hold nobody. The rest of this page was written before.

3,000 clients replayed handshakes from one address, and held a tenant at another: no page came in two minutes, where 10 s is usual. Alerts whose series arrive still page on time. The first case had one open connection with a `read` token, which spares an address from being throttled. Since the fix of [X17](x17-throttled-with-a-stranger.md), a stranger can do it too.

A flood need not be steady. Each second of it holds those alerts for a retry horizon, so at version 8 one such second in every horizon holds them for good.

## The cause

While handshakes are slow or turned away, any sender may be among them, so the node reports that it may have missed anyone's.

## At version 9 it is a bounded delay

Each report is a new epoch, which makes a span of time rough. Rough spans end one by one, after three horizons of time that is not shut. So only shut time could hold alerts for good, and a flood makes it in two ways.

- **No other node serves.** A new epoch counted as a moment out of service. With one node, or with all flooded in step, that made one second in three shut, and a dead host waited for 405 s. We had expected 270 s, and the simulation showed otherwise. Where there are probes, an intake whose heartbeats go on now leaves that question to them. Without probes the bound stays at 405 s.
- **Over a tenth of the probes fail.** Then senders' requests fail too, and are awaited with no timer, as the promise says. `TidemarkAlertsDelayed` tells of it.

`TestAFloodAtEveryNodeDelaysADeadHostsPageByThreeHorizons` asserts the bound in the simulation, for one node and for three. With the argument below, that no node can tell a flood from a sender, we propose to settle this bug and to have its marked test assert the bound.

Second reading: not agreed, so it stays open as a delay. The proof does not cover a line that the node could sign within a sender's patience.

## The tests

`TestAFloodOfHandshakesHoldsNoTenantAtAnotherAddress`, a slow test in `test/cluster`, is the first case, and is marked.

## What is fixed

Addresses take turns, so senders at other addresses get through a flood. `TestAFloodOfHandshakesDelaysOnlyItsOwnAddress` in `api/conntrack` covers that.

This page used to say that no rule on the node could mend any of the rest. That is wrong wherever the node can finish every handshake, since it then knows that none was a sender's. And the node threw that chance away. It served the newest first, for [C1](c1-rush-of-handshakes.md), so a few clients that came straight back kept the oldest waiting for good. 30 clients held every tenant.

A short line is now served in order. `TestAFewClientsThatRepeatHandshakesHoldNoTenant`, beside the first case, has those 30. It got no page in two minutes before, and gets one after 9.7 s now. `TestAShortLineOfHandshakesIsServedInOrder` checks the order. This cost nothing.

A line was at first short only up to 50 for each processor, far fewer than a node signs in a second. It now also counts as short if the node works it off within a second, at the pace that it has lately kept. Nobody is turned away from such a line either.
On a real node with two processors, 250 clients and then 400 held the page for the whole two minutes before, and it came after 10.6 s now, in one run each. `TestALineThatTheNodeSignsWithinASecondKeepsNobodyWaitingLonger` fails without this.
It costs a longer line in a flood, since the throttle lets in up to a second's worth.
A second reader saw that test fail without it, and ran a model of the line with 150 to 1,500 clients, some of whose handshakes were cheap so as to mislead the pace. A sender at its own address waited for one turn at most. One at the flood's address waited for up to 4 s, where the newest used to go at once, and was closed no more often.
A flood from ever new addresses shut out both, with this change and without it. That is [X33](x33-new-addresses-shut-out-an-old-one.md).

## What failed

The node once held only the tenants that it had lately seen at a flooding address, if those were four or fewer. The page then came after 9.6 s. But that paged falsely, which is [X16](x16-unseen-tenant-behind-a-flood.md), and it was undone.

Choosing the order by how long the oldest has waited was built too: in order until that is a second, and then the newest first. It served 400 clients well until the node was paused for 3 s. From then on the newest went first, which kept the oldest old, so handshakes waited their full 8 s for the rest of the run. The test above has that pause.

These were thought through, and not built:

- **Closing a hello that has been seen before.** No real client repeats its 32 random bytes, so that would be safe, and the marked test would pass. A flood that counts up one of those bytes would be as it is now, so it would mend the test and not the bug.
- **Serving a long line in order, and having the heartbeat wait for it.** A node signs 3,000 in some seconds, so all alerts would be that late, and none held. But senders give up after about 10 s, and a few times as many clients make the line longer than that. It would also bring C1 back.
- **Knowing a sender by its ticket from an earlier session.** A sender that has restarted has none, and Go's clients keep none by default.

## Why no rule on the node can mend the rest

Let a flood bring more hellos than the node can sign, each with fresh random bytes, and each waiting as long as a sender would. Some are never signed. In one history a host has died. In the other it lives, its address has become the flood's, and its hellos are among those. The host's series stops in both, and a hello holds nothing that the flood could not have sent. So the node sees the same in both, and must page in both or in neither. A page may be late but never false.

A fix needs evidence from outside, such as a list of each tenant's addresses. Until then, have a load balancer end TLS, and limit each client's rate of connections there.

## How it was attacked

A second reader ran the slow tests: the marked one still shows the bug, and with 30 clients the page came after 9.7 s. They found that bursts which the node could have signed held every tenant too, which is [X27](x27-a-burst-holds-every-tenant.md).
They agree with the proof, but it covers less than is open. A line that is a little over the limit is served newest first, so its oldest wait though the node could sign them all. Choosing the order by how long the oldest has waited might mend that. It has since been tried, and choosing by the line's pace did better. What is still open beyond the proof is a line that takes the node between one second and a sender's patience.

A node that is starved of processor time signs fewer in a second, so 30 clients can then be enough. `TestAFewClientsThatRepeatHandshakesHoldNoTenant` once got no page, with 36 slow tests and up to twelve more clusters on seven cores.
The node logged again and again that handshakes waited for processor time. With the cores less crowded, the page came after 9.6 and 9.7 s. The test is unchanged.

## Looked at again for 0.6

Holding only the series that last came from a flooding address was thought through, and not built. In `TestASenderThatIsStuckInAFloodOfHandshakesIsNotPagedFor` the host moves to the flood's address just as it falls silent at its own. In the marked test it dies at that moment. So those two tests are the two histories above, and a node that signs neither host's hello cannot pass both.
Confirmation would cover such a move for 105 s. Whether a false page after that is worth sparing the other tenants their 270 s is a decision that has not been made.
