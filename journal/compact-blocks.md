# Large blocks are relayed before their validation

Replaces "only what the node has returned is relayed" of `bitcoin-backend.md`, for blocks above 32 KiB. Figures are measured on processes with `scripts/litecoin_load`, on 4 cores of a shared machine at a load of 40 to 110.

## The problem

A full block took 1,077 ms from one site's gateway to the next site's template, and 557 ms between direct peers. The two nodes validated one after the other: the second tip came 350 to 400 ms after the first, against 6 to 90 ms. Each further hop added that again, and sent 1.4 MB.

The invariant: **the shortcut can fail in any way, and rule B14 still delivers the block, at most 300 ms later than without it.**

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| Who may forward an unvalidated block? | Every node, after it has checked the proof of work | Only the miner's site: that needs no scrypt, but saves one hop of several. |
| Check the Merkle root too? | No | The hash does not cover the extension block, so an altered copy passes anyway. One attempt per hash bounds it instead. |
| Is a rejection held against the link? | No | Anyone could alter a copy, and have all honest links ignored for 3 s just before the original comes. So these candidates have their own `Source`. |
| What does a short id cover? | The transaction's bytes | A txid needs decoding, and another witness would fail the whole block. The template is searched first, so the cache is rarely read to its end. |
| Missing transactions | The sender repeats the compact block with them | A reply with only those saves 40 kB, and makes the receiver keep a partial block. |
| Small blocks | Unchanged | They are pushed whole, and validate in milliseconds. |
| `cmpctblock` from the own node | Not built | A miner's block comes through the gateway, which is earlier. A block that a miner submits to the node itself, or that the border node has first, still waits for that node. |

## What each change gains

| Build | Second tip after the first | Template, median |
|---|---|---|
| Before | 320 to 410 ms | 1,077 ms |
| Compact blocks before validation | -34 to 55 ms | 767 ms |
| And the template is built during the import | -35 to 68 ms | 697 ms |
| Direct peers, the roofline | 6 to 87 ms | 557 ms |

Each row is one run of 5 or 6 blocks. A later pair of consecutive runs, at a load of 30, gave 551 and 521 ms.
On loopback the compact form itself gains nothing; it replaces 1.4 MB and a round trip by 41 kB (calculated).

The gateway's long poll used to wake when the mirror had the block, about 100 ms after the node. It now wakes at the node's announcement, and holds the template until the grant. The rest of the gap is hexadecimal JSON: the block is parsed by the gateway and again by the node, and the template passes through the gateway.
