# No deposit became final under `skip` with a lagging miner

A simulator run by a model found it. A 70% miner includes deposits so that they are skipped, and the honest miner's frames take 30 s each way. In 6 of 16 seeds, deposits were not final 25 minutes after the start.

## Cause

Traces of two seeds showed faults in block sync, and none in the inclusion rules. Unlike those of `censor`, the blocks of `skip` have bodies, and each request takes 60 s.

| Fault | Effect |
|---|---|
| A new certificate cancelled a request for headers, in one trace 0.3 s before its response. | The miner spent two round trips on one certified block, and its queue of offers overflowed. |
| A prefetched body expired after 130 s, and its block's past took three round trips. | Each download had new gaps. The miner stayed behind, and so mined almost nothing. |
| An offer 32 heights above the tip replaced a download whose target the miner's own blocks had approached. | Up to six requests in a row were replaced before their responses. |
| The signer discarded the miner's dead blocks, which its next blocks referenced. | Each download took two round trips again, after which those blocks were dead too. |

## Fix

A distant link's download is neither cancelled nor replaced. A prefetched body lasts four request timeouts. The last block that a distant link delivered is kept with its past, also when it is dead.
The four changes were measured together, and not one by one.

`deposits_become_final_under_skip_if_the_honest_miner_lags_by_30_seconds` fails without them. Its 16 seeds and 32 further ones now credit every deposit, with longest waits of 424 to 788 s beyond the delay.
Five seeds with nine signers gave 616 to 793 s. Those waits include the 150 s in which the miner opens its first link.

## Cost

Dead blocks stay on disk until their distant link delivers another block or closes. A fork from a distant link can take one more round trip to refuse, and a certified block one more to fetch from it.
A censor whose every block has a transfer that the miner lacks still adds a round trip to the age of each honest block. That was not simulated.
