# E169: half an emoji in one attribute loses every sample of a JavaScript process, until it restarts

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** plain use: OTLP in JSON, and one attribute that was cut in the middle of an emoji
- **Promise:** A series is invalid if it has "text that is not UTF-8". "The request then gets 400, which senders do not retry, and the valid samples in it are stored" (docs/limits.md).
- **Shown:** 3 of 3 runs. The control, with the whole emoji, passed 1 of 1.

JavaScript cuts strings by UTF-16 units, so `title.slice(0, 6)` can end in half a pair, which `JSON.stringify` spells as `\ud83d`. That is well-formed JSON.

An export of 20 valid series and one with such an attribute gets 400, "the body is not OTLP in JSON", and none of the 20 is stored. The error names no series.

With the real SDK for Node (sdk-metrics 2.12.2, exporter-metrics-otlp-http 0.223.3), once by hand: four exports were stored, one counter was then raised once with such an attribute, and no later export was stored, of ten due. A cumulative series stays in every export, so the process is mute until it restarts.

A byte that is not UTF-8, a description with half a pair, and an `intValue` or `asInt` beyond 64 bits also cost the whole request. In Datadog's JSON, bad text costs one series at most.

## The cause

`plainJSON` in internal/intake/decode/otlp_json.go leaves such a body to `protojson`, which fails as a whole in `OTLPJSON`. Sure.

## The same mistake elsewhere

In protobuf, an attribute that is nested over 16 deep or has over 1 MiB also ends the request (`attributes.add`, by reading). Let the transcoder pass bad values on, and have the Builder drop only their series.

## The fix

The transcoder is now the only reader of OTLP's JSON, and only bad syntax fails it. A value that is out of range or of the wrong type costs the innermost exemplar, point, metric, scope or resource that it lies in, and the 400 names the metric and the field. Bytes that are not UTF-8 go on to the Builder, which drops their series.

Half of a surrogate pair becomes U+FFFD, as it already did in Datadog's JSON, so that series is stored too. Refusing it would have kept it out for as long as its process lives.

Keeping `protojson` for unusual bodies lost on paper: one unknown field or one `null` beside the bad value would have brought the bug back. It is now the fuzzer's oracle.

In protobuf, an attribute that is too deep or too large now costs only the series that would have had it. The decoders of remote write and Datadog were read again. They fail as a whole only for a body that is not well formed, or for sketches in a retired format, which no request mixes with others.

## The test

`TestNoValueInJSONCostsAnotherMetricItsPoints` puts 16 odd values in the place of each value of an export. `TestAnAttributeThatCannotBeALabelCostsOnlyItsSeries` has protobuf. Both are in `internal/intake/decode`.
