# Where does a series end when its host's tags rename it?

Date: 2027-01-10. Status: current.

**Problem.** A Datadog Agent with `expected_tags_duration` renames its own series twice, and a change of a [stamped](host-tags-are-a-join.md) host's tags renames them once. The former series must end, or sums count both for five minutes.
Each request used to work out the former names of its own series, by decoding itself again under the former tags. That had grown four cases: the intake has renamed it, the Agent has, it has not been renamed, and it was overtaken. [V953](bugs/v953-a-request-before-the-agents-sign.md) and [V301](bugs/v301-a-series-own-value-beside-the-agents.md) would have been the fifth and the sixth. One request cannot know what a series was called: `queue{env="prod",team="shop"}` may have been sent with any subset of those.

**The invariant.** Once a flush is stored, each of the Agent's series counts once at every time, however the flush was cut, retried and spread over nodes.

**What won** has two parts.

- **The end of `expected_tags_duration` renames nothing.** Nothing announces that moment, so no ending could be found for it. Once the Agent has been seen to add its tags, a label has both the series' values and the host's, as it does while the Agent adds them. The stamps say so by a last tag that becomes no label, so periods, backups and restores carry it with no new field.
- **Every other renaming is a change in the catalog, and is ended by what is stored.** For ten minutes around it, a request reads its hosts' series after storing its own. `intake/succession` pairs those that differ only in the host's values, and writes the markers that are missing. The request with the Agent's own series reads all of its host's metrics, and again a second later, so it answers for the requests that came before it.

The second decoding, its three special values and the search for overtakers are gone.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Stamp a host for any request whose series all have its tags | An API client that sends `env:prod` for a host would rename all of the Agent's series |
| Answer 503 until the Agent's own series has come | Such a client would be refused for good |
| Drop the host's value where a series has another | A series that sends both itself would lose one, and no longer match it |
| Hide the former series as a query reads | Every query would need the announcements, and a second program's series looks the same |
| End by what is stored | Chosen |

## The oracle

`TestEachSeriesCountsOnceHoweverAnAgentChangesAndAddsItsTags` restarts eight Agents with random tags, on three real nodes. Their programs repeat or contradict the host's tags. It checks the sum after each flush, and at the end at every second. Seven of its eight seeds fail on c8a3432e, and 144 seeds pass now.

Our first version passed those eight, and failed on four of the next sixteen. It looked only at the tags of the period in which a series had its last point, but an Agent that adds its tags is a period ahead of the catalog.
Two more seeds failed where a host went back to earlier tags. A request whose series all exist gives them up while it waits for its commit, so it found no host to look at afterwards. It now notes them first.
Another seed got `conflicting_senders`, as its Agent began or ceased to add its tags three times in seconds. That is how [two writers](one-writer.md) are found, and takes an `expected_tags_duration` of under five minutes and a restart. The oracle leaves a third switch out.

## What it costs

- For ten minutes after a change of a stamped host's tags, each of its requests reads 20 minutes of its own metrics, and gets 503 if that fails. So does a point from before the change. We did not measure that read. It replaces a second decoding, and a marker for each series in each flush.
- The flush that stamps a host is answered a second later, and gets 503 if the catalog fails just then. It used to pass, and leave the stamping to a flush that might not come.
- Between two requests of one flush, a dashboard can still see both series. That is beyond the watermark, as with any sender's change of labels.
- Another sender's series of such a host, with its own value for one of the host's keys, is renamed once when the Agent is first seen to add its tags.

No real Agent was run. A flush that comes before its announcement [has since been covered](bugs/w600-a-flush-before-its-announcement.md).
