# A late page that was muted throughout is kept from an outside Alertmanager

Date: 2027-01-10. Status: current.

Alertmanager pages for whatever it has when a mute ends. A late alert that had really ended within its silence paged then ([T710](bugs/t710-an-outside-alertmanager-mutes-by-the-present.md)), and so did one that was first sent afterwards ([U1501](bugs/u1501-a-late-page-that-was-muted-throughout.md)).

The dispatcher's survey already read the routes and the silences. It now also finds the pages that were muted on every route for all of their known time. `internal/notify/quiet.go` says what becomes of them.

| Question | Chosen | Why |
|---|---|---|
| Does a late page wait for the survey? | Yes, for 2 s at most | Alertmanager counts `group_wait` from the alert's start, so it pages for a late one at once. A survey that fails lets all pages go |
| Where is a withdrawal kept? | In the log, from cluster version 12 | A new leader would otherwise take the page for shown, and resolve it unheard if it proved to be owed |
| Is a dropped page listed in a report? | No | The report would be the page that the silence was for. So an edit of the inhibitions or time intervals since the alert's time can lose a page |
| And a source of inhibition? | It is sent, if any of the tenant's pages is its target | Without it the target would page. To send every possible source would have left out all critical alerts |

## What the test found

A real Alertmanager got the pages of 200 generated histories. Five paged for a silenced alert. In two, a page whose start had come late was left firing for its true length, past the end of its silence. It is now resolved at once. The other three did not repeat, and went when the test's posts were given a duration. After that 300 of 300 held, with no page lost.

## The cost

A late page to an outside Alertmanager waits for two requests, or 2 s if those hang. A true page that outlasts its mute waits for its data, for three hours at most. A withdrawn alert is missing from Alertmanager's list meanwhile.
