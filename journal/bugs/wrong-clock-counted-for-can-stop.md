# A member with a wrong clock counted for `Can stop`

**Found by** an independent tester (a model). A member's clock was two days ahead. After `Can stop yes`, finality halted at the next handoff.

**Cause.** Heartbeats ignored that the member rejects every proposed time.

**Fix.** A member whose clock would refuse the newest certified time says that it cannot vote. After a day without a checkpoint, that holds for all members until the next one.

**Test.** `member_whose_clock_refuses_the_certified_time_does_not_count`.
