# Second writers are stored apart

These tests wanted a series' second writer to get 400. [That lost samples](../second-writers-apart.md), and it now gets 2xx and a half of its own.

| Test | Now |
|---|---|
| The histories of `writers_oracle_test.go` and `writers_restarts_test.go` in `internal/intake` | Each wants 2xx for every write, every sample read back, one series in a sum, and a mark on every short read. Where one wanted a refusal it wants a half and a warning that names the remedy. Writers at once must be settled after six minutes, now with a failover and with two spellings in a request too |
| `TestSuccessorsAndRollbacksAreNotRefused` | `TestSuccessorsAndRollbacksGoOnWithTheirSeries`. A writer between another's two lives runs for three samples at least, where it could run for one. That shorter history is the beginning of two writers at once, which must now be parted. It loses no sample, as `TestNoVerdictCostsASample` requires |
| `TestALockPassesOnWhenItsHolderEnds` | `TestTheMarkEndsOnceOneWriterIsLeft`. The survivor loses no write, where it lost two, and has the series itself after five minutes |
| `TestOneOfTwoSendersInTurnsIsRefusedUntilASettingKeepsThemApart` in `test/cluster` | `TestOneOfTwoSendersInTurnsIsStoredApartUntilASettingKeepsThemApart`. It wants the same rates and counts, all 32 samples, and marked answers |
| `TestTwoSpellingsInSeparateRequestsShareNoSeries` | It allows one mixed sample, where it allowed three, and wants the other eleven stored |
| `TestASettingThatPartsTwoSendersEndsAllTheirFormerSeries` | It allows no refusal. Its count is the same, and is marked |
| The tests of `internal/intake/variant` | A split comes at the second switch, where a lock came at the fourth |

## The second reader's verdict

Not as strict, as first landed. For a finalized cluster without limits the oracle was stricter, and the changes in `test/cluster` and `internal/intake/variant` were as strict or stricter. But four things had gone unchecked, and all were broken. The tests in the second column were added for that.

| Unchecked | Now |
|---|---|
| A rollback after one sample, at version 11 and at a limit | `TestNoSuccessorLosesASampleAtALimitOrBeforeTheUpgradeIsFinalized` |
| That a survivor's writes are taken at its third, where writers are still refused | `TestNoWriterIsStoredApartUntilTheUpgradeIsFinalized`, which had wanted 400 from the second switch |
| The rate across a takeover | `TestARuleSeesOneRateAsASurvivorIsGivenItsSeries` |
| Writers with equal times throughout | `TestWritersWithTheSameTimesSettleOnOne` |

A later second reader judged those four, by reading. They close most of the first three gaps. **The fourth is open.**

- **The rollback** wants 2xx and every sample, which closes it at version 11. Its only limit is `rejected_metrics`, though [G221](../bugs/g221-a-stray-sample-shut-out-a-running-series.md) showed at a budget and at `max_series`. It has no failover and no joined requests, and allows a warning. The old test had both, and allowed none.
- **The survivor** is taken at exactly its third write. That is one fixed history, whose samples are not read back. The old test drew 120, with either writer ending, and read them back.
- **The rate** is right within 2% from the takeover on. The halves are made by hand, and not by an intake. No window is read that ends in the first 290 s after the canary's end.
- **Equal times** are checked only in the stored series, which must keep to one writer. A query still reads the two writers' values in turn. That is [G220](../bugs/g220-two-writers-on-one-clock-mixed.md), and no test shows it, not even a marked one.
