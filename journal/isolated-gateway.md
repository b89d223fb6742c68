# A border node does not replace a peer

Replaces the row "Without a lease" of `mining-gateway.md`, and extends `pool-failover.md`.

## The problem

An independent tester (a model) cut a pool's pawl node off from its peers, and left it its border node. After 30 s the gateway gave templates on a heavier fork that the committee had refused. `/ready` stayed 200, so HAProxy never moved the pool to its healthy stack.
Rule B21 asked for a source of *blocks*. After the activation a pool needs a source of *certificates*.

The gateway must fail closed, and P3 says that mining continues without a quorum. No node can tell a dead committee from one that it cannot reach, so no rule is exact.

## Options

| A template needs | The tester's case | If every signer is down | Verdict |
|---|---|---|---|
| A lease | Closed | Every pool stops, already with 201 seats down | Breaks P3. |
| Contact with a member or a bootstrap address | Closed, also for a pool's two stacks together | Pools stop unless they have configured each other. An upgrade that replaces all signers has that state. | A stop of the whole chain is worse than one pool's lost blocks, which need a partition and a fork at once. |
| No reorg of a block that has served the delay | Closed only if the node saw the certified branch | Mining continues | A restarted node sees only the fork, and so no reorg. |
| **Contact with any peer** | Closed | Mining continues among the other nodes | Chosen. It is also the line between `syncing` and `paused` in R4. |

A peer's first frame precedes its certificates, so a node that returns from isolation would grant the fork for a round trip. It waits for a lease or 30 s, as after a start.

Until a node has a certificate, a border node still suffices: the pool must risk nothing before the activation, also if no other pawl node runs. A genesis from a recovery counts as activated, because every data directory is new then.

## The health check

The rule leaves two cases open: a group that is cut off together, and a new data directory without a peer. Neither has a lease. So `/current` passes only with one, and the proxy uses `/ready` only if no stack passes that.
Making `/ready` itself need a lease would have emptied the proxy's pool in every long outage of the committee. HAProxy has one check per backend, so the config lists each stack twice.

## Tests that were replaced

Three simulator tests expected a template from a node without any peer, which is this defect.

| Test | Replacement |
|---|---|
| Both `pause_restarts_the_wait_for_a_lease` | The same times, with one signer of four on the pool's side of the partition |
| `pool_mines_without_a_committee_but_not_without_any_source_of_blocks` | `pool_mines_without_a_committee_but_not_without_a_peer` has the same times and one observer, and checks 10 minutes. `pool_without_a_certificate_needs_a_peer_or_a_border_node` keeps the loss of the border node. |

The guide's test has a stack with a new data directory and no peer beside a healthy one. With the former `haproxy.cfg`, its pool gets the fork's template.
