# A node that was upgraded late reported a false conflict

**Found by** an independent tester (a model).

**How it showed.** A 0.3.0 node stopped before the handoff to version 4, with "install a newer release". The newer release then reported a lasting `conflict`: the handoff named a committee that its draw did not reproduce.

**Cause.** In the middle of a term, a node stores a draft of the next record. One that does not know the announced version stores it with its own newest version, and the next release loaded that unchanged.

**Fix.** `Election::open` elects the draft again from its seed, if a change is announced.

**Cost.** One draw at such a start.

**Test.** `draft_of_a_release_without_the_announced_version_is_elected_again`.
