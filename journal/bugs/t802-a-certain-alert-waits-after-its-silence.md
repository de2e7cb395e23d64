# T802: after a silence, an alert that no late point can undo waits for an unrelated site

Area: Rules and the pager

An outside test of the fix of [T313](t313-a-later-silence-swallows-a-late-page.md) found it. That fix had caused it, and no release had it.

## How it showed

A punctual host was in breach of `max(errors) > 0` from second 41 on, while another site was cut off from 30. The alert's silence ended at 60. The pager listed it as active, and paged nobody until the other site was back. That broke R19 and P8.

## The cause

At the end of a mute the pager asks until when the alert is known to fire. The answer was the least watermark of all its series. Whether the complete series alone keep an alert firing was worked out only until it had paged.

## The fix

An early pass works that out for the alerts that have paged too, and the answer includes it. So the same test decides whether an alert may begin early, and whether it has outlasted its mute.

A smaller neighbour is unchanged. If `lateness_seconds` or `query_offset` is raised while a silenced alert fires, its page comes about that much after the silence, since the pager keeps a spell's first settings.

## The cost

While such an alert fires and some of its series are awaited, each early pass of its rule also queries the complete series.

## The test

`TestAnAlertThatNoLatePointCanUndoPagesWhenItsSilenceEnds`, in `internal/ruler`. It also has three alerts that must still wait.
