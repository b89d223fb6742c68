# No row depends on the progress of a registration

Replaces the rule of `descriptors-and-push.md` that new checkpoints do not wait for a large descriptor.

## The problem

A transfer to a deposit address is held if its sender is registered. A large registration takes thousands of transactions, and scans ran between them, so they saw a part of its addresses.
The first repair deferred the payments *to* a descriptor's new addresses. An independent tester (a model) then swept *from* them to a listed address, and got 68 and 73 false credits of 100.

I took it for a defect of descriptors. A seeded model, whose oracle completes each registration at the moment when it is accepted, failed 12 of 16 seeds, and for every source:
a descriptor in the options or in `register`, a large `--addresses` or `--own-addresses` file, and a long list in `register`. For a list, the first chunk also started a backfill, which credited old sweeps from the later chunks.

## The invariant

A scan knows every address of each stored descriptor, of the last read of its instance's files, and of any other list that has an entry. Otherwise it waits.

## Options

| Option | Result |
|---|---|
| Defer only the transfers that the registration can affect | That is every deposit. A sender is a hash, so only the complete set shows that it is not in it. |
| Write no credit, but move the cursor | The checkpoint would wait behind the backfill of the whole chain, which the same registration starts. |
| Wait while the state shows an incomplete list | Only one process has the list. If it never returns, every instance waits for ever, and a timeout makes the result depend on time again. A second instance with a new file would also stop the first. |
| Look up senders in the file's addresses in memory | Other instances, and the service beside `register`, do not have them. |
| Let a list's entries count as recipients only at its end | Sweeps to earlier addresses are still credited, and an abandoned list hides deposits. |
| **Lists: store 8 bytes of each address first** | Chosen. `pawl_staged_addresses` has them in 65,536 buckets, and a row is deleted once its addresses have entries. A staged address counts as a sender. An abandoned list stays staged, and holds the transfers that its completion would have. |
| Descriptors: stage them too | Not built. Staging needs the derivation, which took about 30 of 41 s on one core, and above a million addresses it would run twice. It is also not exact: an index without an entry is not marked as used, so the lookahead is shorter than it will be. |
| **Descriptors: wait** | Chosen. Any instance completes a descriptor, so the wait ends. It replaces five conditions and a field of the state. Descriptors exist only beside chains with minutes between blocks. |

An instance also waits while it reads a file that has changed, or that it has not read since its start.

## Figures

Measured on processes beside `litecoind` on regtest, with a block every 0.3 s: 100 sweeps to a listed address during the registration of a million addresses, on SQLite.
One run each, three at a time on 3 cores of a machine with a load of 350 to 1,100. The times show only the order of magnitude.

| Source | Sweeps credited, before | After | Longest stop of the cursor, before | After |
|---|---:|---:|---:|---:|
| `--descriptor` | 100 | 0 | 1.4 s | 51 s, the whole registration |
| `--addresses` | 100 | 0 | 1.4 s | 2.9 s |
| `register --file` | 88 | 0 | 2.7 s | 2.6 s |

The model passes 16 seeds on each database. Its first run on the new code ended in the service's 60 s timeout for SQLite, with no wrong row, while the machine had a load of 1,500 and 80% of I/O pressure.

## What a review and a tester found

Two independent testers (models) examined the first version.

| Find | Now |
|---|---|
| One appended row stopped crediting until a long registration had ended, for 24 s with 2 million addresses. I had accepted that as rare, but an exchange appends all the time. | Such rows are read and staged at once, and registered afterwards. |
| A used wallet without `next_index` shows its used indexes only in the backfill, so new checkpoints still credited sweeps from beyond the first lookahead. I had filed that as a limit, though it breaks the invariant. | The state has the positions that a new or widened descriptor has yet to see, and no later one is scanned before them, unless they have no source. |
| A long list that was refused stayed staged, so a wrong file held its addresses' deposits for good. | It is checked whole before it is staged. |
| Under `--all-addresses`, a transfer to an address that a long `own` or `foreign` list had yet to reach was a credit. | A staged address has its list's role. If a staged `foreign` one gets another role, the chain is scanned again, as for an entry. |
| With that fix, a deposit was lost if an interrupted `foreign` list had hidden it, and a long `deposit` list then staged its address too. A reviewer (a model) found that the second role masked the first. | Any staged `foreign` row starts that scan. |
| A mistyped lookahead stopped crediting for hours, and nothing could lower it. | `pawl deposits limit-lookahead`. The addresses that have entries stay required, or a later `set-role` would miss them. |

## What it costs, and what remains

- Adding a descriptor to a used database stops new credits for its registration and its backfill. With many cores the derivation is a small part of the first, so staging descriptors would gain more there than above.
- Each change of a large file delays the next credit by one read of the file. A row that is appended during a read counts from the next one, since waiting for an unchanged file could take for ever.
- A restart waits for one read of the file: 1.3 to 1.8 s with 10 million addresses, on SQLite and 3 cores, against 0.2 s before.
- With two instances on one growing file, and kills, a tester found staged rows whose addresses were all registered. An entry takes precedence, so they cost only disk space and a lookup.

## The main job afterwards

Each is one run on processes, before the change for `--all-addresses`, with the scripts of independent testers (models).

| Run | Result |
|---|---|
| `pawl demo`, on both chains | Each deposit was credited once. |
| The built-in chain for 180 s, with 88 faults of the services and PostgreSQL and 20 of nodes | Six instances and the other clients agreed on 19,893 transfers. Each of 438 withdrawals was paid once, through 132 kills of the wallet. |
| Beside Litecoin for 120 s, with 24 kills | 30,526 outputs had one credit each. |
| The same with the exchange's stock wallet making 40 payments: automatic change, 10 fee bumps, 19 sweeps and MWEB | 6,209 outputs had one credit each, and no own coin had one. |

In the last one no fee bump took effect at first. With 6,000 coins in the wallet, `bumpfee` apparently took longer than the 0.4 s between blocks: once mining paused for it, all 10 replacements were mined.
