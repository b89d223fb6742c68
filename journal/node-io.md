# The node's sockets, timers and event loop

The budget is 6 ms of CPU a second and 32 MiB for a node that does not sign, and 300 links on a signer. All figures are from a shared
32-vCPU virtual machine at a load average of 25 to 200, where every wakeup starts with cold caches; they overstate a quiet machine.

## Design

One thread polls everything. The usual Tokio shape, two tasks and two channels per connection with `Framed`, was not built: it keeps
16 KiB of buffers per link, and a vote would leave only after the engine yields. Instead the loop owns the links:

- After each input it encodes the outputs and writes each link's frames in one call, before any other work.
- A link is read only when the loop asks for an event, one frame per turn in wake order. That is both the backpressure and the fairness.
- An idle link holds no frame buffer, and a receive buffer grows with the bytes that arrived, not with the stated length.
- Tokio's cooperative budget is off, since it would cut a broadcast after 128 writes. The loop yields after each millisecond of work.
- The store commits before the loop would sleep past its deadline, and the status log rides on other wakeups, so the host has no timer of its own.
- TLS uses raw public keys, so there is no certificate parser and no expiry.

`link_benchmark` (in `pawl-network/examples`), 300 links, three runs: 462 to 645 µs of CPU per handshake and 18 to 27 µs per 300-byte
frame, both ends together, and 10 KiB per end. Extrapolated, 300 signers that all reconnect (44,850 links) need 21 to 29 core-seconds, or
under 1 s on 32 cores.

## Real nodes

40 processes, 20 of them signers, 2 blocks and 11 transfers a second, about 1.5 checkpoints a second. Medians over 60 s; the three
networks ran side by side, once.

| Store | Other node: CPU | Disk | RSS (private) | Signer: CPU | Disk |
|---|---|---|---|---|---|
| Direct writes | 8.1 ms/s | 119 KiB/s | 18.6 (2.7) MiB | 19.5 ms/s | 158 KiB/s |
| Write buffer, padded log | 8.8 ms/s | 110 KiB/s | 19.1 (3.3) MiB | 22.1 ms/s | 170 KiB/s |
| Write buffer (kept) | 8.1 ms/s | 79 KiB/s | 19.2 (3.2) MiB | 19.1 ms/s | 126 KiB/s |

The second network made 10% more checkpoints, which explains its CPU. So at this load the write buffer saves a third of the disk
traffic and no CPU, far less than its benchmark suggested. In the first minute after a genesis of 10,000 accounts, buffer and padding
together even wrote more than direct writes (168 against 129 KiB/s), which is how the padding was found out.

`strace -c` on a node that does not sign, per second: 33 `epoll_wait`, 33 `recvfrom`, 27 `writev`, 15 `pwrite64`, 1.7 `fdatasync`, and
nothing else. No call fails with `EAGAIN`. `perf` on 20 such nodes:

| Kernel | BLS | Engine and chain | SQLite and store | Ed25519 | Tokio | malloc | TLS | Loop and links | Other |
|---|---|---|---|---|---|---|---|---|---|
| 27% | 25% | 8% | 7% | 7% | 7% | 6% | 3% | 2% | 9% |

The 6 ms budget is missed here. What remains is mostly the number of frames and checkpoints, which the engine decides: the trace shows
each certificate and transaction batch written to four links and then read back from nearly all of them.

Seen and not changed: Tokio's timer wheel wakes once early for a timer beyond 64 ms, a few times a second; a `timerfd` would avoid that,
on Linux only.

## Metrics

`promtool check metrics` rejects OpenMetrics text, whose counters are declared without `_total`, so the node serves the Prometheus text
format. The registry is built at each scrape, so an event costs an addition.
