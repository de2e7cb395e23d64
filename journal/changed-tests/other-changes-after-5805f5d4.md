# Other changes after 5805f5d4

A second reader, who wrote none of them, read the lines that were removed from tests and from `lab/verify` since 5805f5d4, and ran nothing. These changes had no page. None changes a seed, or a limit on a false, lost or late page.

| Tests | Change | Verdict |
|---|---|---|
| `Insist` in `lab/verify/client/nodes.go` | A `DELETE` that gets 404 when it is repeated has succeeded | As strict about what is promised. An earlier attempt may have been applied though its answer was lost. The only such request removes a node, whose ID was read just before. A first 404 still fails. A wrong 404 after an attempt that was never applied would pass, since `Insist` does not check that the node is gone |
| `TestASourceOfOneMachineIsKnownAsSuch` in `internal/heartbeat/machine_test.go`, and the two tests in `shares_test.go` | A named source had to be reported as several hosts. Their helpers now also take one named machine for that ([G205](../bugs/g205-an-ended-named-host-delays-aggregates.md)) | **Not as strict.** They still demand that a named source is awaited, and are exact about shared sums and about sources without a name. But the two reports differ: for one named machine, series that have never been seen are awaited only for the first horizon. These tests accept either, and none of them gives a name to several machines. `TestOnlyASiteThatStaysSilentDelaysSeriesThatHaveNeverBeenSeen` makes its reports by hand, so it would not notice an intake that took a named site for one machine |
| `FuzzFrames` in `internal/api/h2` | It demanded that all of the connection's window is accounted for. It now demands that no unread byte is left, or still counted | **Not as strict** about the window, of which the server no longer keeps a count. Room that is never given back to the client would pass. The check of the bodies' memory is new |
| `TestAClientIsHeldToItsLimits` | A stream is stopped beyond 64 KiB, and not 256 | As exact. But the old limit was the whole connection's, and the new one is each stream's. A connection may now hold 16 MiB unread, and `TestBodiesThatLieUnreadKeepNoOtherWaitingAndAreCounted` demands that this is counted |
| `TestStreamsThatStallKeepNoMemoryForWhatHasBeenRead` | The streams send 4 MiB and not 8, and may keep 1.25 MiB and not 2 | As strict. The share is a little larger, but a server that kept what was read still fails by far |
| `TestAnotherSendersNewSeriesEndsNoneOfItsOwn`, which was marked | It has lost its mark, with times that are not whole seconds | As strict. Whole seconds are what is left of E171, and have a marked test of their own |
| `TestAGapDelaysNoOtherAlertOnAChainOfRecords`, which was marked | Its mark has gone to a new test | As strict. Its case and checks are the same |
| `TestAnInsecureNodeRefusesAPageThatHasPointedItsNameAtIt`, which was marked | It has moved, and its node has `--allowed-host` | Stricter, with five strange names and six good ones. It no longer has a node without that flag |

The stand-ins for the log in `internal/intake`, `internal/partition` and `test/sim/alerts` have gained a `ProposeInTerm` that ignores the term. That weakens no old check, but they cannot show that refusal.

Since that reading, the tests in `shares_test.go` tell the two reports apart, and have two rows for a named site.
