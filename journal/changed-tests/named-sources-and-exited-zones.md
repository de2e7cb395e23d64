# The tests of named sources, and of a killed zone

These asserted behaviour that was changed on purpose: [a source with a name is always awaited](../a-name-is-believed.md), and [a zone that has exited is no cut](../bugs/e535-a-killed-zone-withholds-the-pages-of-dead.md).

| Test | It asked | It now asks |
|---|---|---|
| `seemsSeveral`, in the tests of `internal/heartbeat` | Whether a named source seems one host | The same of a source without a name, for the same requests. Each lone host must also be awaited under a name |
| `TestOnlyASourceThatSharesACountIsAwaitedForIt`, `TestAGaugeWithoutAHostHidesNoSharedCount` | That a named sender of a count is awaited only once another has added to it | `TestANamedSourceIsAwaitedForItsSumsOrElseForItsOwnSeries`: that it is from its first request on |
| `TestASourceThatHasOnlyAGaugeLeftIsOneMachineAgain` | That it then pages as one host | `TestASourceThatHasOnlyAGaugeLeftSharesNothing`: that it is then awaited for its own series, at the same moment |
| `TestASiteWhosePodsShareOneInstanceIsAwaited` | Marked as U701 | It passes. `TestAnUnnamedSiteWhosePodsShareOneInstanceIsAwaited` has the mark |
| `TestAHostThatReportsItsPodsPagesAsInHealth` | A page within 20 s, for a host with a name of its own | The same limit, for a host that is alone at a node's address. `TestOneHostThatNamesItselfIsAwaited` has the named one |
| `TestAZoneThatDiesWithItsHostsIsNoticedUntilItIsDeclaredDead/killed` | A notice, and the dead hosts' pages within an hour once the zone is declared dead | No notice, and those pages within 150 s with no operator. The dark zone is unchanged |
| `TestALoneSenderOfADeltaPagesWhenItDies` | That a lone sender with a name pages | `TestALoneSenderOfADeltaIsNoticedWhenItDiesAndPagesOnceReleased`: the notice and no page, and then the page after a release |
| `TestHostsThatWereLostWithAZonePageOnceItIsDeclaredDead` | A notice, and the page once a killed zone is declared dead | The same for a zone whose nodes are paused. `TestAHostThatDiesWithAKilledZonePagesItself` has the killed one, and asks for the page without a notice |

## The second reader's verdict

As strict about what is now promised, by reading. The killed zone and the shared counts are stricter. Three things are not shown: that a dead named host ever pages in the simulation, what becomes of a live host that knows only a killed zone's nodes, and what one dead named host does to other hosts' alerts, which is [G205](../bugs/g205-an-ended-named-host-delays-aggregates.md).

A later second reader found the last row as strict, by reading. The paused zone has the same checks and limits. The killed one must page with no operator, and with no notice before that. These tests no longer run `node dead --zone` on nodes that have exited.
