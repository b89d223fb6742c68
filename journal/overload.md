# Overload with a faulty third

`scenarios/signer-faults.toml` collapsed on 1,000 processes with 32 cores: almost nothing was certified for 170 s, and signers grew
to 245 MiB. The machines ran at 18 cores of work before the stall and saturated at about 24.

The first guess was the malicious seats. The time series shows that the stall began 15 s before them, when the 99 killed signers
restarted. Four mechanisms then turned a short overload into a lasting one, or would have under the attack.

| Cause | Change |
|---|---|
| A restarted signer requested the same bodies from one more peer every 400 ms. Send queues held the responses. | Rule S7 spaces out requests for bodies. |
| After 1.5 s every signer retransmitted to all, 90,000 messages every 2 s. Each member then aggregated, and bisected the invalid shares, for itself. | A13: six backup collectors and six rotating members. |
| Slow quorums started votes to all, and lengthened the timeout of each silent proposer to 6 s and more. | A13 and A11: both now depend on the round trip of a ping. |
| Each collector disconnected each faulty member, and both ends redialed. It verified double signs during its round, and all nodes verified the evidence in one burst: up to 198 pairings each. | A9: the link stays open. A15: evidence is verified at submission, one member per second. |

## Retransmission alone

300 simulated voters share one processor on which one message from each to all takes 3 s. A third is malicious, and a partition stalls
them for 10 s (`voter/tests/overload.rs`).

| Recipients | Messages per member and second in the stall | Pairings per member | Time at the fifth checkpoint after it |
|---|---|---|---|
| All | 123 | 183 | 88 s |
| Backup collectors and six more | 37 | 31 | 20 s |

With 150 members, two checkpoints follow the end of a pause within 3.7 s, in the worst of 36 seeds. With 5 s of vote lag and 100 members, the p99
wait is 27.0 s (27.2 s before; mean of 12 seeds), and the additional pings raise the messages per signer and checkpoint from 312 to 370.

## On processes

310 nodes, 300 of them signers, with a delay of 10 s, on one machine that also ran other work. Each row is one run, and the cores
that it really got varied, so only large differences mean anything. The first two rows also leave 15 s, not 18 s, between the faults,
and kill the signers sooner after the start.

| Changes | Cores allowed | p99 wait: whole run | Killed third | Malicious third |
|---|---|---|---|---|
| None | 12 | 7 checkpoints in 100 s; 72% of the deposits never credited | 15.8 s | unbounded |
| S7, A13 and A9 | 32, of which it got 7 to 17 | 34.9 s | 10.8 s | 22.9 s |
| And A11's limit, and evidence spread out | 32 | 5.6 s | 3.0 s | 5.7 s |
| The same | 14 | 10.3 s | 7.3 s | 9.8 s |
| And no verification of evidence in the round | 14 | 7.9 s | 3.9 s | 8.4 s |

Honest signers peaked at 36 MiB or less in the last four runs. The gain of keeping links open was not measured by itself.

## Not done

- Each collector finds the senders of invalid shares for itself. That took 0.3 to 2.5 s of each height under this attack, before the faster search of `agreement-speed.md`. A list of
  faulty members cannot be taken on trust, because an invalid share proves nothing about its sender to a third party.
- Both ends dial after a restart, so some pairs of signers do two handshakes.
