# Fine print: sending data

The constants and rare cases behind [the manual's page](../../docs/sending.md), whose headings these follow.

If an upload is cut short, none of it is stored, and the alerts that need its points [wait for the retry](../../docs/on-call.md). They go on as soon as the retry is stored, provided that Tidemark can recognise it.
For that, the upload's first series must have arrived, and it must not be compressed with zstd, lz4 or framed snappy.

## Pairs of Prometheus servers

- **If both have missed scrapes in a window,** it follows one half until that misses a scrape, and then the other. Points of different halves stay half an interval apart. A long gap that both halves share is taken for a change of interval, until one goes on as before.
- **At a takeover,** `rate`, `changes` and their like begin or end at a point of the preferred half, so each window begins where an earlier one ended. [The guarantees](../../docs/guarantees.md#limits-of-a-pair) say how a pair can still differ from one server.
- **A plain selector shows the preferred half** until that misses a scrape, so its value can then be two intervals old.
- **When a series is new,** or back after an hour's silence, its interval is not known until one half has sent two points. Until then both halves' points are shown, unless its target has an `up`.
- **A target that stamps its own points,** as cAdvisor does, is known by their uneven times, and the points of both halves are shown. If the halves have hardly any times in common, it is read like any other.
- **Every stored point can be read.** A selector that requires the label, such as `up{__replica__="a"}` or `up{__replica__=~".+"}`, gives each half as a series of its own. One that also accepts its absence, such as `up{__replica__!="b"}`, joins the halves that it matches, and shows no label. So `up{__replica__=""}` has only what was sent without the label.
- **Exemplars belong to the pair as a whole,** and lack the label. A deletion that picks halves leaves them.
- Series that were written without the label, by an import or before you had a pair, join up with the pair's.

Give both the same scrape interval, and keep their clocks within half of it. If each scrapes itself as `localhost:9090`, those counters differ, and a `rate` over both
halves' outages is that of one of them. More than two senders work in the same way.

## OpenTelemetry

- Lists and maps become JSON. A resource's value that is longer than `max_label_bytes`, such as a Java command line, is cut to 256 bytes that end with `...` and a hash of the whole.

## Exemplars

A tenant keeps its newest `exemplar_bytes`, which at the default of 4 MiB is about 12,000. An exemplar that is sent twice, or by both halves of a pair, is kept once. Each 16 bytes of its labels and its series' count as a point towards `max_points_per_second`.

An exemplar never costs a request its points. If the tenant's first partition cannot store it in time, the request gets 503, and its points are stored once however often it is sent.
Exemplars are stored after the points, or beside them if those take over a second. Each MiB of them is a commit of its own, and a retry goes on after those that are stored.
One that is invalid or has over 1 KiB is left out, and the request still succeeds. So is one that the request's later exemplars would push out of `exemplar_bytes`. Only remote write 2.0 tells the sender so, by its count.
A node whose time is in doubt answers 503 instead, if it is by that time that an exemplar is too old or too new.
