# Nine places where pawl promises less than its requirements

A review of the documents by a model found them. For each, this file says whether a fix exists. These are arguments, and none of the fixes below is built.
In sections 3, 7 and 9 a system of this design could do better, and pawl does not.

## 1. Nothing final is reverted: a node also needs a recent start

**No fix exists.** Members whose stake is free can sign a second history, at no cost. A new node that gets both has the same inputs whichever is the real one, so it needs a recent fact from outside.
Only stake that is never released would avoid that. Keys that erase their past would protect against a later theft, but not against an owner who keeps a copy.

The advised limit of 20% concerns stake, and the requirement's third concerns seats. The fix in section 7 would narrow that gap.

## 2. An outsider needs only the committee record: that record expires

A record verifies every certificate of its own term. **No fix exists for its expiry,** by section 1, **nor for the handoffs:** a later committee depends on stake and seeds that did not exist when the record was made.

**A fix exists for the stake table and seed,** which rest on the quorum: a succinct proof of the ledger's execution. It would add nothing within the bound of one third, in which no quorum certifies a wrong table.

## 3. Only blocks that are work-confirmed for the delay are certified: the delay is local and cumulative

**No fix exists for locality.** A withheld fork is invisible, and can appear between a signer's vote and the certificate. Dropping the certificate then would let hash power revert it.

**In the other four parts pawl could do better, and does not:**

| Weakness | Fix | Cost |
|---|---|---|
| The delay is a total. | Restart the timer at each reorg. | A majority miner stops finality with one reorg per delay. |
| A block stays eligible after a signer has seen it displaced. | Prepare only blocks of the signer's own pivot chain. | A majority miner fails each round with a reorg. A reorg after the prepare quorum still changes nothing. |
| A restarted signer adopts attested times. | Time every block again. | After a rolling restart the wait was [48 s in place of 4 s](attested-pivot-time.md). |
| | Or adopt only a time that a quorum attests. | One absent or faulty third then imposes that wait. |
| Signers can shorten the delay without limit. | A lower bound in the genesis. | A genesis parameter. `pawl deposits` already stops at a shorter delay. |

The first two fixes let hash power stop finality, so they trade this limit for a breach of promise P6. The third is a choice of availability: two honest seats can be the only witnesses, and [the quorum that must answer](bugs/pivot-times-from-a-past-committee.md) does not change that.
The fourth has no such cost. It is left out because it adds a parameter, and a shorter delay takes the approval of a quorum's operators.

## 4. A restarted signer never signs twice: not from a restored disk

**No fix exists on one machine.** A signer that is restored and cut off has the state and inputs that it had at the backup, so it acts as it did then. It takes state outside that disk: a hardware counter, or the guard of a `pawl signer` elsewhere.
[The rollback is detected](bugs/restored-disk-and-guard.md) if the signer first reaches a member that holds one of its newer signatures. Two processes with one key and no link are the same case.

## 5. Miners produce and order blocks: in defense the committee chooses the fork

**No fix exists that also keeps deposits live.** A miner with 70% can always make the heaviest fork one without a given deposit. Either the committee follows weight and never certifies that deposit, or it prefers a lighter fork.
The miner can censor again whenever that preference ends. The length of a day is a choice: a shorter window gives the miner more first attacks.

## 6. Miners must follow certificates: beside a real chain that is a soft fork

**No system beside a chain can bind a miner that does not run it,** or take coins that the chain's scripts give back.

**Two parts have fixes outside this design.** A changed node could read the checkpoint before it selects a chain, which [an unmodified one cannot](bugs/reindexed-node-on-a-displaced-branch.md).
Votes with one-time signatures that reveal the lock's key when used twice could put a double signer's coins at risk. BLS votes reveal no key.

## 7. Stakers are drawn at random: small ones must pool, and a proposer can bias the seed

**A fix exists.** A threshold signature gives one seed per term that no minority can choose, [at the price of a key generation per term](election.md).
The minimum stake exists to limit a search among seeds, so it could then fall.

**pawl could do better here, and does not.** The fix is a distributed key generation among 300 weighted seats, with its own liveness and recovery rules, and nobody has tried it.
Removing the minimum alone is no fix: without it and rule C18, 20% of the stake found 102 seats in about a minute. The bias that remains is a known issue in the README.
Only one part is inherent: 300 seats hold at most 300 keys, so a small staker would sit in few terms.

## 8. A private fork of 200 blocks is discarded: only if it starts below the checkpoint

**No fix exists at a given delay.** Above the checkpoint, work orders the blocks, and no block may be certified before the delay. At 2 blocks/s and 180 s, 360 blocks are not final, and a node cannot tell a withheld fork from a healed partition.
A limit on the depth of a reorg would split nodes that saw the forks in different orders. No credited deposit is affected. The wait after such a fork could have a target, and has none.

## 9. The scale is shown in part

**Nothing in the design prevents a fix, and pawl falls short.** At 2,000 nodes every deposit was credited, but the p99 wait was 6.4 s against a target of 4.5 s and an estimated floor of 3.5 s. Attacks ran on at most 1,000 nodes, and nothing has run on a public network.
That takes more machines and work on speed. Simulated mining is what the requirements ask for; assets of value on the built-in chain would need real work, a difficulty adjustment and fees.
