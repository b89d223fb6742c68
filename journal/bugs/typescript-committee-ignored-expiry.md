# The TypeScript `Committee` accepted an expired record (N60, K116)

**Found by** an independent tester (a model). `new Committee(record).verifyDepositProof(proof)` accepted a proof that only the keys of a record 23 days past its trusting period had signed.

**Cause.** Only `auditObjects` and the feed applied rule F21.

**Fix.** `verifyCertificate`, through which every signature passes, checks the record's age at each call, so a committee that a service keeps also expires. The feed and the audit pass `null`, because they date trust by their cursor and once per audit. A history proof by the accumulator needs no signature of the record, and stays valid.

**Cost.** A program that verifies old proofs with their old record passes the time at which it saved them.

**Test.** "a committee refuses the signatures of an expired record, unless it was trusted earlier".
