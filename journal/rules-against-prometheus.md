# Comparing rules with Prometheus's rule manager

Date: 2027-01-09. Status: current.

## The problem

The ruler's oracles compared a history with faults against the same history without. A bug that both runs share passes that, as T311 and T314 did. Their world also has no real shards, so it knows nothing of pairs, deltas or reserved labels.

## The test

`TestRulesGiveWhatPrometheusDoesOnCompleteData` runs a real node. Each seed is a tenant with two sites, of which one is cut off for 30 s while rules are edited at random. The data has a pair with a half at each site, deltas that both add to, and `__type__` and `__unit__`. Prometheus's rule manager then evaluates the same texts on the complete data. The recorded series and `ALERTS` must agree at every quarter second. Every alert must have paged, and none at another time.

Tidemark picks each group's phase, so the oracle cannot know the windows. Giving it the formula would have tied the test to the code. Instead each text records its own number, and the test checks that those points leave no window out and change text when the edit was made.

Silences and inhibition are left to `TestCutsChangeNeitherWhetherAnAlertPagesNorWhom`. Their edges need simulated time.

## Where the two differ

| Case | Prometheus | Tidemark | In the test |
|---|---|---|---|
| A recorder is removed | The rest of its group sees its series for one more window | They end before the window | The oracle ends them first |
| An alerting rule is removed | Its `ALERTS` end in the next window | They end at once | Those steps are not compared |
| `for` is lengthened while an alert fires | It is pending again | It goes on firing | Not played. The manual now says so |
| Two rules give one alert | Either one's end resolves it | The last one's does | Its `ALERTS` are not compared, and its resolutions are |
| A recorder is added within the lateness of a new rule that sums its metric | The new rule begins at once | It begins with that recorder, taking both for one file | Edits begin after 20 s |

The last row can cost a new rule its first 16 s or so. It is a lead: a breach of just that time would not page.

## What it found

Sixty seeds pass. On 1a1dfa2e every seed that ended failed for missing windows, which is T311. With the slow recorder's reader left out, twelve seeds also gave the false pages of T310 and T343, the lingering series of T314 and the false resolutions of T315. Those were told by their symptoms.

The first version found neither T310 nor T314. Its alert on reserved labels also read a plain series, which made it wait, and its empty recorder was in the edited group. One failure on the new code was the test's own: it took a page for the longer of two twins' spells that had begun together.
