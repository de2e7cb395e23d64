# When has a slow node missed a sender?

Date: 2027-01-10. Status: current.

Area: Late data

**Problem.** [At full size with TLS](twice-harborlight.md), every tenant's windows stood for 100 s three times in twelve minutes, with no fault and no attacker. Each time one starved node had kept a handshake waiting for a second.
It then reported that it might have missed anyone's senders, as it must [in a flood](bugs/x6-handshake-flood-holds-all.md). So a second of lag on one node of 24 cost a retry horizon on all.

It shows on one real node, with 40 ordinary senders that connect anew for each write. We stopped the node for all but 5 to 10 ms at a time, in eight spells of about 2.4 s.

| Stopped at a time | Writes that failed | Slowest write | Reports before | Reports now |
|---|---|---|---|---|
| 400 ms | 0 of 740, and 0 of 761 | 2.3 s | 6 | 0 |
| 600 ms | 0 of 794, and 0 of 777 | 2.3 and 2.4 s | 8 | 0 |
| 1,200 ms | 0 of 712, and 0 of 708 | 2.4 s | 8 | 0 |

Those are single runs. With spells of 3.6 s and senders that give up after 2 s, 170 of 694 writes failed, and the tenant was held, as it must be.

## The invariant

A heartbeat never passes a handshake that waits for the node. A handshake that then brings its request has missed nobody. The node reports a possible miss only if

- a handshake that it has delayed by 2 s fails,
- a connection that it has delayed by 4.5 s brings no request,
- it turns a connection away, or
- handshakes have kept one heartbeat waiting for 6 s, or for 1 s within half a minute of a report.

The first three times are about those for a pause of the whole process. The runs above had 4 s for the third. We raised it once the heartbeats could bear that, since a full-size run had a node whose slowest writes took 8 s. `api/conntrack/delays.go` has the rule.

## Options

| Option | Verdict |
|---|---|
| Only wait longer, for 4 s | On paper: a sender that hangs up after 2 s would leave no record, and is covered today |
| Report each delayed connection that ends without a request | On paper: Go's clients dial when all their connections are busy, and the request then takes whichever is free first. So a slow node gets many spare connections, and would still report nearly every spell |
| Report only the handshakes that fail | On paper: Go's clients also finish the handshake of a request that they have given up. That looks just like a spare connection, so the length of the wait has to decide |
| Be patient only while the line is short | On paper: a stall of a second makes every busy sender dial, so the line is long in the very case that matters |
| **Count how long the node has delayed each connection, and judge it by how it ends** | Kept |

## What the first version would have got wrong

These came from reading it, before any run.

- **A stranger could have run up the count.** A client that sends its bytes one by one gets thousands of short waits, and one that reads no answer makes its own bytes wait. So only a connection that has once waited for a whole second counts, and time in a blocked write does not.
- **A report for every wait of 4 s** would have turned each pause of 5 s into a hold, since probes connect anew twice a second. Their requests come, so they are not reported.
- **The heartbeat could pass the request.** That follows the node's answer by a round trip, and its points are as late as the handshake was. So the heartbeat waits half a second more for a handshake that it has delayed by a second.
- **A flood in pulses** would get the longer patience each time. A late heartbeat of a new epoch counts as an outage where no other node serves, and outages do not count towards the bound of three horizons. Hence the half minute.

## The same cause elsewhere

We read every place that starts a new epoch, or holds all tenants.

| A slow node | Before | Now |
|---|---|---|
| Runs, but reads no request for 4.5 to 6.5 s | Every tenant was held for a horizon, though a *pause* of that length holds none if probes are answered | It counts as such a pause. In the simulation, without confirmation, a dead host's page comes after 16 to 17 s |
| Is paused for that long while a heartbeat waits for requests | The same, or not, by a race between two goroutines | The same as any pause |
| Reads nothing for over 6.5 s | A horizon | Unchanged. Probes time out by then |
| Takes over 200 ms to store writes | All tenants wait for twenty such answers, and only while it lasts | Unchanged. That is lag, and no horizon. [V102](bugs/v102-two-flooding-tenants-hold-all-others.md) is its worst case |

## The price

- While handshakes are slow, all watermarks lag by up to 6 s more, and a flood is throttled 5 s later.
- A client that gives up after less than 4.5 s and still finishes its handshake is not seen. It never was in a pause. We know of no sender whose default timeout is under 5 s, and confirmation covers its retry.
- A pause of over 4.5 s now holds every tenant if it leaves a spare connection with TLS. That had been a hole, since the connection may be that of a sender which gave up.

## Tests

`delays_linux_test.go` has each way in which a delayed connection can end. `TestANodeThatReadsNothingForFiveSecondsHoldsOnlyIfAClientHungUp` fails on one side without the change, and on the other if a client that hangs up is ignored.
The floods against real nodes, for X16, X17 and X27, are unchanged.
