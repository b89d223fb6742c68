# Whom a full table evicts

## Problem

[Fetch scheduling](fetch-deadlines.md) no longer shares anything between links, but sockets and memory are finite. Five tables still had to evict, and in each an attacker chose the victim
([fifth review](fifth-protocol-review.md), P16 and P17).

| Table | Victim before | What evicted an honest peer | Victim now |
|---|---|---|---|
| Links (S12) | A random one of the newer half | 1,000 dials a second from one host | Of the source with the most links, the least rank |
| TLS handshakes | The oldest | 512 connections per round trip from one host | The oldest of the source with the most |
| All sockets | The newcomer | Links that are closing or send no `Hello` | The oldest of those |
| Buffers of all links | The largest | 576 idle links with 233 kB each | The one that has been large longest |
| Parts of Bitcoin blocks | Untrusted first, then the longest silent | Two silent members with 28 MB each, for a block above 12 MB | The fetch that started first |

The last two now take about 128 MB of new bytes while the honest transfer lasts. Links share equal parts, since oldest-first would otherwise make honest copies of one block cancel each other.

## Eviction of links

A new link needs about 2.5 s to become overdue and deliver. With `N` contested slots and `R` dials a second, no rule that cannot tell peers apart gives a dial a chance above `N / (2.5 R)`.

| Option | Chance at 1,000 dials a second (calculated) | Why not |
|---|---|---|
| Uniform choice | 0.02% | It falls exponentially with the rate. |
| A least lifetime, and refusal meanwhile | 11% | The attacker knows when its own link ends, and takes the slot again. Not built. |
| A weight that falls with age | About 3% | An attacker with only old links makes the honest one the likeliest victim. Not built. |
| An exemption for a link that delivers a new block | | Work is cheap here, so its miner could take every slot. The earlier credit failed likewise. |
| The opening time plus a secret exponential offset (chosen) | 3.5% | |

`link_churn.rs` gives the longest time without a checkpoint in 300 s, with a delay of 10 s. There is one signer, every dial has its own source, and 250 links claim a tip near the miner's.
The miner redials about every 3 s there, since the test delivers a close before the `Hello` that precedes it.

| Dials a second | Uniform choice, one run | Ranks, five seeds |
|---|---|---|
| 0 | 15.5 s | 15.5 s |
| 100 | 17 s | 16 to 26 s |
| 300 | 86 s | 23 to 87 s |
| 1,000 | No checkpoint | 57 to 186 s; one seed had no checkpoint |

Ranks alone thus turn a halt into long stalls. They also cost something: without competing claims a link of 0.3 s was enough, and most links now end at once.
So sources count too, although [an earlier entry](peer-trust.md) rejected that because addresses are cheap. It is not the defense, only a price: with 250 sources the same attack evicts no honest link.

One rank per link starved the relay slots, for which an old link applies again and again. Each subscription now draws its own.

## The debt of a new link

A new link inherited its quota's debt up to a cap, so that its wait was short. The cap made the quota no bound: each new link waited 0.4 s and then sent one batch of forged transactions, and a link that
had closed was charged nothing. 33 links a second saturated a miner (`forged_batches.rs`). Links that had been idle also got a whole burst each, one after another, since a closed link no longer counted as busy (`forged_records.rs`).

| Attempt | Result |
|---|---|
| No cap | The forged batches fail. But 100 old links that each used a burst left 80 s of debt to a new miner (`inherited_debt.rs`), and a signer trailed a flooded miner by 129 blocks. |
| Closed links count as busy, and only the cap for transactions is raised, to 30 s (chosen) | All of those tests pass. |

Prepaying each message would bound the total exactly, but the cost of a request or a batch is known only afterwards.

## Proxies

In P15 a link through the attacker's address replaced the direct one. Refusing every link whose dialed address is not the advertised one would need an exception for bootstrap addresses, which members
often own. Such links now coexist with the direct one. That let the limit of two links per key close the link that was being opened, which panicked; the review found it before it was released.
