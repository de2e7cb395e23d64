# F521: in a crash loop, an old hole in a series delays its later pages

Area: Late data

**This bug is open.**

## Known issue

While a node crashes more often than once in a retry horizon, a host that was down in the last five minutes, or has sent fewer than four samples, can page up to 110 s late although its samples have arrived. The target is 25 s.

## How it shows

`verify --scenario crash-loop --seed 940002` on d4e525f4 had 508 pages whose points had arrived. They took 41 s at the 99th percentile, and 106 s at most. We listed the 16 that took over 22 s, with each host's history:

| Pages | Took | What they had in common |
|---|---|---|
| 6 | 22 to 106 s | The host had been dead for a while, and had come back from one to five minutes before |
| 3 | 30 to 51 s | The pod had sent at most four points, so its interval was not known. The simulation counts these as doubtful |
| 7 | 23 to 41 s | The window lay in the 20 s before the tenant's last hold ended. By reading, it then waits for its group's older windows |

## The cause

A series has one watermark, which stops at its first hole that a failed request might fill. In a crash loop such a hole is awaited for three horizons ([F520](f520-a-crash-loop-delays-pages-by-three-horizons.md)). Windows are judged in order, so a later breach waits too, though the rule's range no longer reaches the hole.

## What would mend it

An early pass could skip to the first window whose range and `for` lie wholly after the hole. The hole might hide an earlier spell of the same alert, which would then page after the later one, or not at all.

## The tests

`TestAnOldHoleDelaysNoLaterPageInACrashLoop` is marked as failing. Its page takes about 90 s.
