# The verifiers ignored a forged receipt

Found by an independent tester (a model). A proof with a changed amount and an added `result`, `params` or `checkpoints` field gave exit status 0.

**Cause.** The first matching field decided an object's kind, and its other fields counted as unknown. The proof was read as a container.

**Fix.** In both verifiers an object has exactly one kind. That alone would leave a receipt in an unknown field, or `Amount` for a reader that ignores letter case. So each verifier also counts the fields `receipt`, `receipts`, `recipient` and `amount` in the whole file, and requires that number in the verified objects. A repeated field is refused in any letter case, also with equal values.

**Cost.** A file that adds one of those fields as an annotation has exit status 2.

**Tests.** The vectors of `add_ambiguous_cases`, which both verifiers run.
