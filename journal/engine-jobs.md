# The gadget, its chain, and jobs

**Problem.** One object held the DAG, the ledger and the certificates, and one scheduler fetched certificates and blocks. Syncs, the guard's writes and
all verification ran inside the engine's turn, so a vote waited for all of them. [overload.md](overload.md) has the collapse that followed.

## The boundary

- `ChainBackend` extends the voter's `WorkChain`. The backend has its own message type, because a chain beside a real node relays opaque blocks and no transactions.
- It has no types for a driver's commands and events: no backend needs them yet, and `Gadget::call_backend` lets a host add them.
- The gadget finds changes by comparing counters, not by flags that each writer must set. That also let the adversary store its blocks without a hook in the engine.
- Pivot time, eligibility and the decisions about a signer's stake are in the gadget. The inclusion rule and the stake table are still in `pawl-chain`.

## Jobs

| Question | Chosen | Alternative, not built |
|---|---|---|
| A query meets a checkpoint that is executed and not durable | It waits for the sync, and execution waits with it | Answer now and release after the sync: on a slow disk the answer outlives its lease |
| Several peers send one certificate | One verification at a time; the copies are then known | In parallel: a pairing per copy |
| A peer announces a block right after its transactions | The announcement waits for that peer's batch, and batches complete in order | Any order: the node requests transactions that it is verifying |
| A response has several bodies | One verification per block, in order | One per response: transfers that the blocks share are verified repeatedly |
| The form of a verification | A closure with a priority and a cost | An enum: every input type would depend on the backend. Sign requests are plain data, so that the guard can be another process. |

The event loop chose its next source at random. With chain work in slices, each waiting vote would then have paid for about one slice. Frames and
completions now go first, for up to 5 ms.

## Measured

With all of these changes and the new store and ledger together; none was measured alone. Debug build, on processes, load average 50 to 125.

| Scenario | Result |
|---|---|
| `calm-small` | Peak RSS 22.6 MiB without a key and 24.5 MiB with one; wait p99 1.68 s |
| Three nodes, 7,000 transfers a second, two runs | All 420,000 credited; wait p99 4.13 and 3.79 s |

The limits of 5 ms for priority, 1 ms for a slice and 0.5 ms for an inline verification are estimates, and were not tuned.

## Not done

A reorg of the latest state, and the execution of one checkpoint, still run in one call. Slicing them needs a ledger that can pause between
epochs, and a voter that waits for execution as it does for a missing block.
