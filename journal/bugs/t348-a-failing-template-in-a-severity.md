# T348: a template that fails in PagerDuty's `severity` stops the page

Area: Rules and the pager

An outside test with a stand-in for PagerDuty found it. It broke P6.

## How it showed

A template compared a label with a number. The event was sent with a whole sentence for its severity, and every attempt got 400. `tidemark pager` did not name the template.

## The cause

Any template that failed became a sentence, whatever its setting was for. One that ended the sandbox did that to all the others, also to a sound `routing_key`. The template's error was stored only with a notification that was taken.

The rule that was broken: **no failing template drops an alert in silence.**

## The fix

`Integration.Exact` lists the templates whose settings take no free text. One of those that fails expands to nothing, for which the integration or the service has a default. We had taken that to hold for `severity` too, but the library fills it in only before expanding, so it is given `error`. If the templates end the sandbox, the exact ones are expanded once more by themselves. A failure now includes the template's error.

An address or a key has no default. If its own template fails, the page cannot be sent, and `tidemark pager` says why.

## The cost

A template that runs without end takes one more run of the sandbox for each attempt.

## The test

`TestATemplateThatFailsPutsNoSentenceWhereAServiceTakesNone` in `internal/pager/receiver`.
