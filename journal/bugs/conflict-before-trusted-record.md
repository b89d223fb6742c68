# A recent record hid an earlier conflict

Found by an independent tester (a model). With a trusted record of a later term than a proven conflict, both clients delivered every checkpoint up to that record, with a double-spent deposit, and only then stopped.

**Cause.** The conflict monitor started at the record, which has no checkpoint hash. It could authenticate no earlier committee until the stream reached the record.

**Fix.** The monitor follows the stream's own cursor, as it does without such a record. The record only excludes the terms before its `evidence_terms`, whose stake may be released.

**Cost.** None.

**Tests.** `conflict_before_the_anchor_stops_the_stream_at_its_term`, and "a conflict before the trusted record stops the feed at its term" in TypeScript.
