# A rescan could end the wait of a pruning

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** a developer (a model). `pruning_does_not_wait_for_a_reported_height_beyond_its_own_time` failed now and then under load.

**Cause.** A pending pruning applies after the first checkpoint that is certified later than its request. A rescan's checkpoint counted too. With certified times ahead of the service's clock, the pruning then preceded the first batch of the live stream whenever the rescan was faster.

**Fix.** Only the live stream's checkpoints count. It has no cost, and the test is unchanged.
