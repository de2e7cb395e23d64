# A target that is reloaded with other labels

Date: 2027-01-10. Status: current.

A rolling change of a target's label [doubled a pair's sums](bugs/e139-reloads-a-minute-apart-double-a-pairs-sums.md) for as long as the reloads were apart. Each of the two `up`s had a half that spoke for it.

**The rule:** if one half ends an `up` and begins another within two intervals, with the same job and instance, they are one target. The less preferred half's scrapes under the other labels are then *overruled*.

## Options

| Option | Result |
|---|---|
| Make the series wait for the speaker of both `up`s | A series that the speaker lacks is shown once it has settled, by design, since halves may keep different series. It needs an exception in each of instants, leads and reports. Not built |
| Take any two `up`s of one job and instance for one target | Two clusters' pairs may share those, and their replicas' names. One would hide the other's survivor. `TestAPreferredHalfOverrulesNoOtherPairsTarget` has that |
| Turn overruled samples into a stale marker before any choice is made | Chosen. Instants, ranges and `up` itself then need no case of their own |

With reloads up to 100 s apart, a count is doubled for 30 s at most in 144 random histories, and is missing for 15 s at most. One server has either for up to 15 s.

## What we got wrong

- Labels cannot say which `up` a series belongs to, since a label that is *added* contradicts neither. Its timestamps do.
- An instant query took the only half of a new series for steady after a minute, and never asked. Our first guard counted the halves that were selected, but a query about the past selects the one that comes later too. A graph then differed from its steps.

## What it costs

None of this was timed.

- If a target's `up` has begun or ended lately, a series that needs witnesses fetches `up` from the tenant's other partitions, also where its own is on the node. That is one request for each task.
- A plain selector of `up` that begins or ends now needs witnesses too.
- For five minutes, a new series that only one half has is read with its history, where its last seven samples did after a minute.
