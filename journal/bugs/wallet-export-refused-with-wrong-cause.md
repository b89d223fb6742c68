# Valid wallet exports were refused with the wrong cause (N51)

**Found by** an independent tester (a model). The public export of Litecoin Core 24 got "export the public descriptor", and `sortedmulti_a` an error about a key.

**Cause.** The public form of an `mweb` descriptor has a private scan key, and `miniscript` 13 lacks `sortedmulti_a`.

**Fix.** Each error names the descriptor and the remedy. Skipping `mweb` was rejected: the service would read a secret, and ignore an element silently.

**Test.** `unusable_descriptor_is_refused_with_its_cause_and_without_its_key`.
