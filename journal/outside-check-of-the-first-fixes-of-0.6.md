# The outside check of the first fixes of 0.6

Date: 2027-01-10. Kind: record. Status: current.

Area: Checking the fixes

Three outside tests tried 5805f5d4. One recorded what clients sent and got back while nodes failed, and judged that against [the promises](../test/promises/PROMISES.md). The others read the changes to the core, and to clients and tools.
Nodes were unchanged and had the default timing. Each test had three cores, of which the host withheld 35 to 75%, so none judged speed. Most runs had their data in memory, so they test kills and not power cuts. The checkers are not in this repository.

## The record

| Run | Seed | What | Faults | Record |
|---|---|---|---|---|
| p1 | 820101 | 3 nodes, HAProxy, pagers, Alertmanager and mutes | 7, with late hosts, a cut site, a wipe and a resharding | 89,574 points, 2,905 answers, 2,868 pages |
| p2 | 820505 | The same, with a standby | 15, with an upgrade from f5a61808 and a kill of all | 91,615 points, 4,408 answers, 3,417 pages |
| r1 | 820202 | Eight protocols, backups | 8 | Over 28,000 writes |
| r2 | 820606 | The same, with blocks of a minute | 14, with an old disk and storms | 11.7 million points compared |
| big | | 200,000 series, from 1 to 8 partitions | A kill during the move, and a pause | 39,847 counts, 68 records |
| m1 to m3 | | 59 tenants, each with a late host or failed evaluations, and one more event | A kill of all, and two wipes | All pages |

**No acknowledged sample was lost.** All 5,104 notifications that p1 and p2 judged outside HA pairs were for true breaches. S16, S24, O16, D12, D31 and D32 were checked for the first time, and held. Thirty promises have still been checked by no record.

## What was found

| In | Bugs |
|---|---|
| The second look at late samples | G300 to G304, G306 to G308 |
| Late pages at an outside Alertmanager | G305 |
| Storage and resharding | G320 to G322 |
| Second writers, deltas and Datadog | G340, G342, G346 to G348, G351 |
| Restores, imports and replays | G341, G343 to G345, G349, G350 |

Nearly all are in the fixes themselves. [The list of bugs](bugs/README.md) has each.

## Seen, and not traced

- 9 of 1,621 breaches had no page of their own at an outside Alertmanager, and two never paged. Those that were read had a silence soon after, so G305 or T712 may be the cause.
- 4 of 734 breaches at a tenant's pager had no notification of their own, though each alert paged for a neighbouring firing.
- In 5 of 73 checks an inhibited alert paged, much as in U1502. Three ended alerts had not been resolved when their run ended.
- In 1 of 39 rounds, 43 series were stored under a limit of 40.
- 6 of 1,782 panels were short before their watermark, while one host's own link was cut.

## The scripts of the bugs of 1a1dfa2e

Of 67, 58 pass. Five take a step that 0.5 changed on purpose. Those of T230 to T232 want a restore's answers unmarked, which E503 has changed, and pass with `restore --no-gap`; T231's also needs f5a61808 as its old program. T495's hosts each name themselves, so they [are now awaited](a-name-is-believed.md).
