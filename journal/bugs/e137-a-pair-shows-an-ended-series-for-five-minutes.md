# E137: a pair shows a series for five minutes after both servers have ended it, and pages

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault. A healthy HA pair, and a target that drops a series less than an interval before it goes down, as a process does that gives up a role and exits.
- **Promise:** "A change that only the other replica reports shows within two intervals", and "A failed scrape ends no series until both replicas have failed" (docs/sending.md). Here both have failed. The limits in docs/guarantees.md do not have this case.
- **Shown:** 3 of 3 runs. The control, whose target stays up: 0 of 3. **New:** 9bd76629 does right.

Both servers scrape every 15 s. At 900 s the less preferred one finds `is_leader` gone, and writes a stale marker. At 905 s the preferred one fails its scrape, and writes one too. From then on both have `up` 0. A real Prometheus has the series on neither server's samples after 905 s.

The pair shows `is_leader` as 1 until 1,189 s, when the lookback ends. A successor begins at 940 s, and the alert `count by (job) (is_leader) > 1` fires, though it has no result on either server.

## The cause

The first marker came with a successful scrape, so its end waits for the speaker. `pair.(*Scrapes).settlesAt` puts it off until `min(t.nextSpoken(reportedAt), reportedAt+History)`, and with the target down nobody speaks again. In `judge`, `case pending.isTrue` then passes over the speaker's own marker. Fairly sure, by reading.

## The same mistake elsewhere

A pending end should never outlast the moment at which every half's newest point is a stale marker.

## The fix

Once the speaker has failed, a pending end falls due an interval and a half after it was reported, unless its reporter has reached the target again by then.

## The test

`TestASeriesEndsOnceBothServersHaveEndedItThoughItsTargetIsDown` in `internal/query`.
