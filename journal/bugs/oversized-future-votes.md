# Large votes for later heights filled a signer's memory

**Found by** an independent tester (a model). 98 faulty members raised an idle signer from 26 to 3,270 MiB.

**Cause.** A signer keeps 12 messages per member for later heights. It checked the size of a checkpoint only in a Sign vote for its own height.

**Fix.** The voter ignores every message above 8 KiB, before any component sees it.

**Test.** `oversized_vote_for_a_later_height_is_not_kept`.
