# An archive that restarted between two addresses counted twice (N225)

**Found by** a reviewer (a model), on processes. A pruning node deleted history of which one archive had the only copy, although its operator had provided two.

**Cause.** Two answers counted as two copies unless the node had seen one process at both addresses. A restart changes every id of a node without a key, so that evidence could be missing.

**Fix.** The invariant: two copies need evidence of two data directories. A process locks its directory, so two processes that ran at the same time have two. Each answer records the processes that the node knew when it sent the challenge, and two answers count together only if each names the other. A peer whose answer is older than another archive's start is asked again.

A lasting id in the data directory was rejected: released archives have none, and a second archive that starts from a backup would share it.

**Cost.** One more challenge when an archive starts. An archive that stops before the second one appears no longer counts for the rest of its 10 minutes.

**Test.** `archive_that_restarts_between_two_addresses_counts_as_one_copy`. Before the fix, the node deleted 77 checkpoints.
