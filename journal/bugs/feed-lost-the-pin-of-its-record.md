# The TypeScript feed lost the pin of its record

Found by an independent tester (a model). From a position before an expired, pinned record, the feed delivered the first checkpoint of that term and threw `ExpiredError` again.

**Cause.** The pin's time was only in the anchor, which no longer applies after that checkpoint.

**Fix.** A cursor that has reached the anchor's committee takes the anchor's time, as in the Rust stream.

**Cost.** None.

**Test.** `the pin of an anchor also covers the old checkpoints of its term`.
