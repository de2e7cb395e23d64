# T291: on slow disks a gateway's backlog grows, no node waits for it, and its hosts page

Area: Late data

## How it showed

An outside test of overloads had a gateway forward the scrapes of 150 tenants in order, over two connections. Each sync took 0.6 s longer for three minutes. No write failed, the gateway fell 110 s behind, and ten watched tenants got 42 to 45 false pages.
It was known as A18, and the documents called it a limit: "writes that queue in front of Tidemark, where no node sees them, can page".

## The cause

All evidence of lateness was kept by tenant. One tenant's requests came 80 s apart, so its first late one was already behind the watermark, and held nothing. Its source was never silent, since another host wrote by itself. Each node saw the points of 150 tenants grow older together while its own answers were slow, and made nothing of it.

## The rule, and the fix

Silence is believed only if nothing that the cluster can see explains it. A node's slowness and the lateness of other tenants are such things. Each intake now holds every tenant that may share a queue, as far back as that queue reaches. [Queues in front of Tidemark](../queues-in-front.md) has the design, the options and the figures.

## The cost

While a node's answers take over half a second, or tenants fall behind together, alerts on missing data and aggregates are later. No format changes, so the fix takes effect before an upgrade is finalized.

## The tests

`TestWritesThatQueueInFrontOfTheNodesPageNobody` plays five kinds of queue in the simulation, four of which fail without the fix. `TestSlowWritesThatQueueNowhereDelayAPageLittle` and `TestSendersThatFallBehindByThemselvesHoldNoOtherTenant` are the other side, and `TestWhoIsHeldWhenSomeOfThirtyThousandTenantsFallBehind` has both.
