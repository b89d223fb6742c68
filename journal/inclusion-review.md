# Independent review of the inclusion rules

The rules of defense are reasoned, not proven. Eight miners were written from their specification alone, without their code or their
journal entry, against these claims:

- In defense, the p99 wait beyond the delay is at most 15 s.
- The first attack costs at most 220 s.
- P6 holds against a 70% miner.
- A miner with 10% or less can neither start defense nor gain from it.
- A signer's cost is bounded.

Three miners broke a claim, and each changed a rule. All figures are from the simulator, and waits are beyond the delay.
Unless stated, they are from `attack_figures` with a 70% miner and a 180 s delay, and a pair gives 0 and 99 malicious seats.
The samples are a few hundred deposits, so a p99 is near the maximum.

## Attacks that succeeded

| Miner | Measure | First rules (ff91ae7) | After the change | Commit |
|---|---|---|---|---|
| `aged_spends` | p99 in defense, 2 seeds of 350 s | 23.0; 26.8 s | 9.6; 11.3 s | 88f5b90 |
| `staged_reorg` | Longest wait; 1 seed before, 6 after | 254; 255 s | 87; 87 s | 88f5b90 |
| `crowd_out` | One deposit; 1 signer, 1 seed | Not mined after 300 s, no defense | Mined, with defense, within 60 s | 8b1b459 |

**`aged_spends`.** A transaction that was neither excluded nor consumed kept its age. The miner leaves 2,896 transfers of its
own on the pivot chain for 150 s, and displaces them with a double spend of their funding. It then answers each honest block
with a sibling that funds 16 of them. That is 2,400 s of weight which no honest miner can cover. Weight now excludes the age
that a transaction had when it last counted in no rule.

**`staged_reorg`.** A reorg after 81 s is below the evidence, and a second one after 175 s adds to it. The bound on the first
attack was therefore the threshold plus the delay, 270 s. A proposer now restores a displaced chain that holds a repeated lateness.
On 7728976, the longest wait in 24 seeds with 99 malicious seats was 92 s.

The first versions of both failed (8.7 s in defense; 83 s at most), because their forks were empty: the displaced chain covered
more, and was required again with its pivot time. They succeeded once the fork's last block repeated the displaced transactions.

**`crowd_out`.** A signer tracked only the best half of its template. The miner keeps 7,500 transfers from richer accounts
pending, includes them every 9 s, and displaces each honest block on arrival. Honest blocks held the deposit, but no signer
tracked it, so nothing bounded its wait. Signers now also track the oldest transactions of the blocks that their template
references. The result is the same with 11,000 senders.

## Attacks that failed

| Miner | Idea | Result |
|---|---|---|
| `preempt` | A withheld lead displaces each honest block on arrival, so none gains pivot time. | p99 in defense 11.2; 10.8 s, first attack 36 s (2 seeds of 350 s). At 100 blocks/s with a 30 s delay, 9.2; 9.4 s. |
| `dilute` | The same, with 32 slightly late own transfers per block, so that deposits are a small part of the weight. | p99 in defense 9.8; 10.3 s. |
| `staged_decoy` | As `staged_reorg`, with the repeated transactions on the chain that was displaced first, so that the wrong chain is restored. | Longest wait 87 s (5 seeds). Without the 13 s of censorship that precede the decoy, 84 s (3 seeds). |
| `overdraft` | A small miner names a nonce with an overdraft, and only signers get the valid transfer. | No defense at 1% or 10% (2 seeds of 200 s each). In a defense that another miner started, 0 of 380 pivot blocks at 10%. |

An earlier form of `overdraft` named transfers of an empty account, and gave only signers their funding. It started no defense
either. The specification does not explain why `staged_decoy` and `overdraft` fail, and the cause was not
established, so these two are weak evidence.

## Open

**Cost.** `fan_out` mines empty side blocks that reference one body of 4,000 transfers without effect. With a 60 s delay, the
longest wait was 16 s, but that run charges no time for computation. In its profile, 58% of all CPU time was in
`Mempool::update`, 30% in loading bodies, and 51% below the voter's call of the inclusion monitor. So a vote can wait for the
mempool to recover displaced bodies. At 10 blocks/s, two runs of ten nodes were stopped after 190 CPU-seconds, where `censor`
took 6. A flat profile had suggested that the monitor was not involved; only the call graph showed it. No bound was shown.
[recovery-slices.md](bugs/recovery-slices.md) removes a part of that cost.

**Network control.** Three of the miners also ran on 7728976 under the frame filter of `balance`, which delays blocks by 8 s
between two halves of the signers (1 seed of 350 s). `aged_spends` misses the 15 s. With malicious seats the two waits of
`staged_reorg` add up again, within the 340 s that are claimed for a miner that controls the network.

| Miner | Longest wait | p99 in defense |
|---|---|---|
| `preempt` | 38; 39 s | 12.4; 14.2 s |
| `aged_spends` | 148; 149 s | 15.9; 14.1 s |
| `staged_reorg` | 95; 258 s | 11.2; 10.7 s |

**Not tried.** No new miner adapts to the network or delays votes, and no new signer behavior was written. A miner whose transfers of a
better rank fill whole honest blocks keeps a deposit out of every block; `crowd_out` cannot do that, because each of its
batches is one body.
