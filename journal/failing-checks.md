# Checks that could not fail

## Problem

The runner recorded every certificate as valid, an empty sample had percentile 0, and after one kill every missing event only raised a counter.

## Decisions

**The observer verifies each signature itself,** without `Certificate::verify`, which the deposit stream uses and which is under test.

**An empty sample is NaN.** Infinity would have met every lower bound, and an `Option` would have changed every reader. NaN fails both comparisons and is `null` in JSON.

**A restart explains one block, and one signature of its own key.** A node writes its records before any output leaves, so a kill can omit only what the node stored and serves later. Certificates,
committees and submissions come from the runner, and no kill explains their absence. A bound on the total was rejected: 99 killed signers would excuse 99 arbitrary events. Below an unrecorded block,
heights still show most forks.

## Others of the same kind

Refused and unanswered deposits were left out of the waits, which flattered an overloaded run. A node without records, a run without a certificate or a sampled proof, an infinite bound, and two contents under one id
all passed. During a quorum loss, any kill allowed one more checkpoint.
