# The TypeScript verifier had no input limits

Found by an independent tester (a model). It exited 0 for a certificate within 20 arrays or with 1,100 fields, and `pawl verify` exited 2.

**Cause.** It was written from rule F18, which did not state the limits.

**Fix.** The rule states them, and the verifier applies those on fields, nesting and file size. Like `pawl verify`, it refuses an unpaired surrogate or an infinite number in an unknown field.

**Cost.** One more pass over the parsed values.

**Tests.** `typescript/test/notation.test.ts` runs both verifiers on each side of the limits on fields and nesting.
