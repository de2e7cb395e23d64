# U402: two releases of Datadog's Agent got a bare 404

Area: Queries, the UI and the commands

## How it showed

Agents 7.81.0 and 7.81.1 post to `/api/intake/metrics/v3/series` by default. The manual said to leave `use_v3_api` as it comes, and the answer was "404 page not found". No real Agent was run.

## The fix

The manual's configuration turns version 3 off. Every path under `/datadog` that is not served says what to do. The status stays 404, on which an Agent keeps its points.

## The test

`TestAPathOfDatadogsThatIsNotServedSaysWhatToDo` in `test/cluster`.
